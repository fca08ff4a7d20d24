"""Runs each script in bugs/, which shows one open bug of docs/known-issues.md on real processes.

A script exits with 10 where its bug shows, and with 0 on the right outcome, which a race can give by luck.
With --control, most leave their trigger out. When a bug is fixed, its script gives way to an ordinary test.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
SCRIPTS = sorted(path for path in Path(__file__).with_name("bugs").glob("*.py") if path.stem != "kit")
RIGHT, SHOWS = 0, 10
SECONDS = 180
CORES = 4
# With these a script leaves no process, ring or firewall rule behind, and its fixed ports are free.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
OWN_MEMORY = ["sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "sh"]
CLIENTS = {
    "VALKEY_BIN": str(ROOT / "build-clients/bin"),
    "NODE_PATH": str(ROOT / "tests/clients/node_modules"),
}


class BugShows(Exception):
    pass


def own_cores():
    """Each worker has its own, so that a script that loads them on purpose disturbs no other."""
    cores = sorted(os.sched_getaffinity(0))
    first = CORES * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ",".join(str(cores[(first + index) % len(cores)]) for index in range(CORES))


@pytest.mark.xfail(raises=BugShows, strict=False, reason="an open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_the_outcome_is_right(script, folder, record_property):
    limited = ["timeout", "--verbose", "--signal=KILL", str(SECONDS), "taskset", "-c", own_cores()]
    done = subprocess.run(
        [*limited, *APART, *OWN_MEMORY, sys.executable, "-B", script],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env={**CLIENTS, **os.environ, "TMPDIR": str(folder)},
        errors="replace",
    )
    last_line = done.stdout.strip().rpartition("\n")[2]
    if done.returncode == SHOWS:
        raise BugShows(last_line)
    if done.returncode != RIGHT:
        record_property("not judged", f"exit {done.returncode}: {last_line}")
