// Preloaded into a node or gateway, it adds to the wall clock the seconds that the file AUDIT_CLOCK holds,
// and any nanoseconds that follow them there.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile long* step;
static int (*true_time)(clockid_t, struct timespec*);

__attribute__((constructor)) static void start(void) {
  int file = open(getenv("AUDIT_CLOCK"), O_RDONLY);
  step = mmap(NULL, 2 * sizeof *step, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  true_time = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (!true_time) return syscall(SYS_clock_gettime, clock, now);
  int result = true_time(clock, now);
  if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE) return result;
  long nanoseconds = now->tv_nsec + step[1];
  now->tv_sec += step[0] + nanoseconds / 1000000000;
  now->tv_nsec = nanoseconds % 1000000000;
  return result;
}

int gettimeofday(struct timeval* now, void* zone) {
  struct timespec exact;
  int result = clock_gettime(CLOCK_REALTIME, &exact);
  *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
  return result;
}

time_t time(time_t* copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return copy ? *copy = now.tv_sec : now.tv_sec;
}
