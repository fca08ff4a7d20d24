"""A full disk cuts a write short at a shard's only copy, and the power fails before the node has blanked that write.
Right: with room on its disk, the node serves its acknowledged key again. In the control the power fails just after the blanks are synced.
A preloaded library only chooses the moment, by pausing the node. This script needs to mount tmpfs."""

import os
from pathlib import Path

from kit import CONTROL, C, Fleet, end, reply, shim, until

PAUSE = """#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <unistd.h>
static __thread int refused;
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  ssize_t (*real)(int, const void *, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  ssize_t done = real(fd, bytes, size, at);
  if (done < 0 && errno == ENOSPC && size > 100000) {
    refused = 1;
    if (!AFTER_THE_SYNC) raise(SIGSTOP);
  }
  return done;
}
int fdatasync(int fd) {
  int (*real)(int) = dlsym(RTLD_NEXT, "fdatasync");
  int result = real(fd);
  if (refused) raise(SIGSTOP);
  return result;
}"""
NODE = 9000

with Fleet(flags=["--restart-wait=3s"]) as fleet, fleet.small_disks([NODE], "64m"):
    fleet.env = shim(fleet.root, PAUSE.replace("AFTER_THE_SYNC", str(int(CONTROL))))
    fleet.create([NODE], "--replicas", 0)
    assert until(lambda: reply(NODE, "SET", "key", "kept") == "OK", 30)
    client, filler = C(NODE), fleet.root / f"{NODE}/filler"
    disk = os.statvfs(filler.parent)
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - 100_000)
    client.send(("SET", "cut", "x" * 1_000_000))
    state = Path(f"/proc/{fleet.procs[NODE].pid}/status")
    assert until(lambda: "T (stopped)" in state.read_text(), 10), client.read()
    fleet.kill([NODE], power=True)
    filler.unlink()
    fleet.env = None
    fleet.start([NODE])
    assert until(lambda: (got := reply(NODE, "GET", "key")) == "kept" or "quorate recover" in got, 60)
    right = until(lambda: reply(NODE, "GET", "key") == "kept", 8)
    end(right, f"GET gives {reply(NODE, 'GET', 'key')!r}")
