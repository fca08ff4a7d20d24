// The library that applies MachineFaults inside a node, by standing in front of the C library.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "tools/drill/machine_faults.h"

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

bool has_no_room(int fd) {
  if (!faults || !faults->disk_full) return false;
  char link[32];
  char path[sizeof faults->folder] = {};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const size_t length = strlen(faults->folder);
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, faults->folder, length) == 0 &&
         path[length] == '/';
}

template <typename... Arguments>
long store(long call, int fd, Arguments... arguments) {
  if (!has_no_room(fd)) return syscall(call, fd, arguments...);
  errno = ENOSPC;
  return -1;
}

int sync_slowly(long call, int fd) {
  if (faults && faults->sync_delay_ms > 0) usleep(faults->sync_delay_ms * 1000);
  return static_cast<int>(store(call, fd));
}

}  // namespace

extern "C" {

ssize_t write(int fd, const void* data, size_t size) { return store(SYS_write, fd, data, size); }
ssize_t writev(int fd, const iovec* parts, int count) { return store(SYS_writev, fd, parts, count); }
ssize_t pwrite(int fd, const void* data, size_t size, off_t at) {
  return store(SYS_pwrite64, fd, data, size, at);
}
ssize_t pwritev(int fd, const iovec* parts, int count, off_t at) {
  return store(SYS_pwritev, fd, parts, count, at, 0L);
}
int fallocate(int fd, int mode, off_t at, off_t size) {
  return static_cast<int>(store(SYS_fallocate, fd, mode, at, size));
}
int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }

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
