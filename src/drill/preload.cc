// The library that applies MachineFaults inside a node, by standing in front of the C library.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "drill/machine_faults.h"

namespace {

using quorate::drill::MachineFaults;

const MachineFaults* faults = nullptr;
int (*read_clock)(clockid_t, timespec*) = nullptr;

__attribute__((constructor)) void attach() {
  read_clock = reinterpret_cast<decltype(read_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int file = open(getenv(quorate::drill::kMachineFaultsVariable), O_RDONLY);
  const void* mapped = mmap(nullptr, sizeof *faults, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  faults = static_cast<const MachineFaults*>(mapped);
  close(file);
}

}  // namespace

extern "C" {

// The allocator reads the clock before attach() has run.
int clock_gettime(clockid_t clock, timespec* time) {
  if (!faults) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    constexpr long kBillion = 1'000'000'000;
    const long nanos = time->tv_sec * kBillion + time->tv_nsec + faults->clock_offset_ms * 1'000'000;
    *time = {nanos / kBillion, nanos % kBillion};
  }
  return result;
}
}
