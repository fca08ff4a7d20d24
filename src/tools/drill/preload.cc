// The library that applies MachineFaults inside a node, by standing in front of the C library.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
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

bool in_folder(int fd) {
  if (!faults) return false;
  char link[32];
  char path[sizeof faults->folder] = {};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const size_t length = strlen(faults->folder);
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, faults->folder, length) == 0 &&
         path[length] == '/';
}

struct UndoFile {
  explicit UndoFile(int fd) {
    fstat(fd, &status);
    snprintf(path, sizeof path, "%s%s/%lu", faults->folder, quorate::drill::kUnsyncedSuffix, status.st_ino);
  }

  struct stat status;
  char path[sizeof faults->folder + 64];
};

// An offset of -1 stands for the file's own position.
void remember_old_bytes(int fd, off_t offset, size_t size) {
  const UndoFile undo(fd);
  if (offset < 0) offset = (fcntl(fd, F_GETFL) & O_APPEND) ? undo.status.st_size : lseek(fd, 0, SEEK_CUR);
  quorate::drill::UnsyncedWrite record{offset, undo.status.st_size, 0};
  void* old = malloc(size);
  if (offset < undo.status.st_size) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const int readable = open(link, O_RDONLY);
    record.old_bytes = pread(readable, old, size, offset);
    close(readable);
  }
  const iovec parts[] = {{&record, sizeof record}, {old, static_cast<size_t>(record.old_bytes)}};
  const int file = open(undo.path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  syscall(SYS_writev, file, parts, 2);
  close(file);
  free(old);
}

int no_room() {
  errno = ENOSPC;
  return -1;
}

template <typename... Arguments>
long store(long call, int fd, off_t offset, size_t size, Arguments... arguments) {
  if (in_folder(fd)) {
    if (faults->disk_full) return no_room();
    remember_old_bytes(fd, offset, size);
  }
  return syscall(call, fd, arguments...);
}

size_t total(const iovec* parts, int count) {
  size_t size = 0;
  for (int i = 0; i < count; ++i) size += parts[i].iov_len;
  return size;
}

int sync_slowly(long call, int fd) {
  if (faults && faults->sync_delay_ms > 0) usleep(faults->sync_delay_ms * 1000);
  if (!in_folder(fd)) return static_cast<int>(syscall(call, fd));
  if (faults->disk_full) return no_room();
  const int result = static_cast<int>(syscall(call, fd));
  if (result == 0) unlink(UndoFile(fd).path);
  return result;
}

}  // namespace

extern "C" {

ssize_t write(int fd, const void* data, size_t size) { return store(SYS_write, fd, -1, size, data, size); }
ssize_t writev(int fd, const iovec* parts, int count) {
  return store(SYS_writev, fd, -1, total(parts, count), parts, count);
}
ssize_t pwrite(int fd, const void* data, size_t size, off_t at) {
  return store(SYS_pwrite64, fd, at, size, data, size, at);
}
ssize_t pwritev(int fd, const iovec* parts, int count, off_t at) {
  return store(SYS_pwritev, fd, at, total(parts, count), parts, count, at, 0L);
}
int fallocate(int fd, int mode, off_t at, off_t size) {
  return static_cast<int>(store(SYS_fallocate, fd, at, 0, mode, at, size));
}
// Without direct I/O the log is not written through io_uring, which this library cannot slow or fail.
int fcntl(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const long argument = va_arg(arguments, long);
  va_end(arguments);
  if (command != F_SETFL || (argument & O_DIRECT) == 0 || !in_folder(fd) || faults->direct_io)
    return static_cast<int>(syscall(SYS_fcntl, fd, command, argument));
  errno = EINVAL;
  return -1;
}
// The folder passes for a disk, since on tmpfs the log is written with no sync.
int fstatfs(int fd, struct statfs* status) {
  const int result = static_cast<int>(syscall(SYS_fstatfs, fd, status));
  if (result == 0 && in_folder(fd)) status->f_type = 0;
  return result;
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
