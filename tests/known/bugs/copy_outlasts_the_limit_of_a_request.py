"""A node's clocks run 200 times too fast, so that 300,000 members take as long as 60 million would.
Right outcome: COPY is refused or stopped, as the control's ZUNIONSTORE is after 7 s by those clocks."""

import tempfile

from kit import CONTROL, C, Error, Fleet, end, shim, tool, until

FAST = """#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t);
  if (c == CLOCK_THREAD_CPUTIME_ID || c == CLOCK_MONOTONIC || c == CLOCK_BOOTTIME) {
    long ns = t->tv_nsec * 200;
    t->tv_sec = t->tv_sec * 200 + ns / 1000000000L; t->tv_nsec = ns % 1000000000L;
  }
  return r;
}"""

with Fleet(flags=["--maxmemory=2gb", "--stall-timeout=600000"]) as fleet:
    fleet.env = shim(tempfile.mkdtemp(dir=fleet.root), FAST)
    fleet.start([9000])
    assert tool("create", "--replicas", 0, "127.0.0.1:9000")[0] == 0
    c = C(9000, 60)
    for first in range(0, 300_000, 1000):
        members = [word for number in range(first, first + 1000) for word in (number, number)]
        assert until(lambda members=members: c("ZADD", "{a}", *members) == 1000, 20)
    reply = c("ZUNIONSTORE", "{a}2", 1, "{a}") if CONTROL else c("COPY", "{a}", "{a}2")
    assert reply == 1 or str(reply).startswith("ERR"), reply
    end(isinstance(reply, Error), f"the reply is {reply}")
