// Preloaded into a server, it makes every sync take SLOW_SYNC_US microseconds longer, as on a slower disk.
// If SLOW_SYNC_IF names a file, syncs are slow only while that file exists.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>

namespace {

int sync_slowly(long call, int fd) {
  static const int delay = std::atoi(std::getenv("SLOW_SYNC_US"));
  static const char* const only_if = std::getenv("SLOW_SYNC_IF");
  if (only_if == nullptr || ::access(only_if, F_OK) == 0) ::usleep(delay);
  return static_cast<int>(::syscall(call, fd));
}

}  // namespace

extern "C" {

int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }

// A direct write is synced inside the kernel, out of this library's reach. So none is allowed.
int fcntl(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const long argument = va_arg(arguments, long);
  va_end(arguments);
  if (command != F_SETFL || (argument & O_DIRECT) == 0)
    return static_cast<int>(::syscall(SYS_fcntl, fd, command, argument));
  errno = EINVAL;
  return -1;
}
}
