"""B15: a run of a pair's tool is paused before one of its requests, and wakes after a later run has ended."""

import contextlib
import os
import signal
import subprocess

import pytest
from harness import wait_until
from pairs import attach, confirm, force

PAUSE = rb"""
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
static _Atomic int seen;
ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  const char* const word = getenv("PAUSE_WORD");
  if (memmem(bytes, size, word, strlen(word)) && ++seen == atoi(getenv("PAUSE_AT"))) raise(SIGSTOP);
  return ((ssize_t (*)(int, const void*, size_t, int))dlsym(RTLD_NEXT, "send"))(fd, bytes, size, flags);
}
"""


@contextlib.contextmanager
def paused(folder, word, nth, *command):
    """Stops the command just before its nth request with that word, and lets it end afterwards."""
    library = folder / "pause.so"
    subprocess.run(
        ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", library], input=PAUSE, check=True
    )
    env = {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    env |= {"PAUSE_WORD": f"\r\n{word}\r\n", "PAUSE_AT": str(nth)}
    with subprocess.Popen(command, env=os.environ | env) as tool:
        try:
            assert os.WIFSTOPPED(os.waitpid(tool.pid, os.WUNTRACED)[1])
            yield tool
            tool.send_signal(signal.SIGCONT)
            assert tool.wait(90) in (0, 1, -signal.SIGKILL)
        finally:
            tool.kill()


def require_both_logins(source, standby):
    for side in (source, standby):
        side.nodes[0].restart()  # No link is left that logged in earlier.
    assert source.call("SET", "a", 0) == "OK"
    confirm(source, "SET", "a", 1)
    require_a_stop(source, standby)


def require_a_stop(source, standby):
    node = source.primary()
    node.pause()
    force(standby)
    node.resume()
    wait_until(lambda: str(node.call("SET", "a", 2)).startswith("STANDBY"), "the source to stop")


# Each change of a user is a trial and two steps.
@pytest.mark.parametrize(
    "word, nth", [("CONTACT", 1), ("CONTACT", 2), *(("SHARE", n) for n in (2, 3, 5, 8, 11))]
)
@pytest.mark.parametrize("later", ["another standby", "the same standby"])
def test_a_late_pairing_leaves_the_logins_of_a_later_one(make_cluster, folder, later, word, nth):
    source, first = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    latest = make_cluster(shards=1, replicas=0) if later == "another standby" else first
    with paused(folder, word, nth, first.program, "standby", first.address, "--of", source.address):
        attach(latest, source, "--yes")
    require_both_logins(source, latest)


@pytest.mark.parametrize("word, nth", [("SHARED", 2), ("SHARED", 3), ("DELETE", 2)])
def test_a_late_unpair_leaves_the_login_of_a_later_standby(make_cluster, folder, word, nth):
    source, first, latest = (make_cluster(shards=1, replicas=0) for _ in range(3))
    attach(first, source)
    with paused(folder, word, nth, source.program, "unpair", source.address, "--yes"):
        attach(latest, source, "--yes")
    require_both_logins(source, latest)


def test_a_late_pairing_leaves_a_standby_to_its_later_source(make_cluster, folder):
    first, latest, standby = (make_cluster(shards=1, replicas=0) for _ in range(3))
    with paused(folder, "STEP", 1, first.program, "standby", standby.address, "--of", first.address):
        attach(standby, latest)
    require_both_logins(latest, standby)


def test_a_source_looks_out_before_a_former_standby_can_follow_again(make_cluster, folder):
    source, first, second = (make_cluster(shards=1, replicas=0) for _ in range(3))
    attach(first, source)
    attach(second, source, "--yes")
    with paused(
        folder, "CONTACT", 2, first.program, "standby", first.address, "--of", source.address, "--yes"
    ) as tool:
        tool.kill()
    require_a_stop(source, first)
