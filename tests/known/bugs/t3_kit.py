"""What t3's reproductions share."""

import kit


def stop_before(folder, word, nth=1):
    """The environment of a tool that gets SIGSTOP just before it sends its nth request with that argument. It only times the signal."""
    return kit.shim(
        folder,
        r"""#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static _Atomic int seen;
ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  const char word[] = "\r\n%s\r\n";
  if (memmem(bytes, size, word, sizeof word - 1) && ++seen == %d) raise(SIGSTOP);
  return ((ssize_t (*)(int, const void*, size_t, int))dlsym(RTLD_NEXT, "send"))(fd, bytes, size, flags);
}"""
        % (word, nth),
    )


def is_stopped(program):
    return kit.until(lambda: open(f"/proc/{program.pid}/stat").read().split()[2] == "T", 30)
