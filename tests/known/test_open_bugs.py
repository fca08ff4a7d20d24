"""Runs each script in bugs/, which shows one open bug of docs/known-issues.md on real processes.

A script exits with 10 where its bug shows, and with 0 on the right outcome. Any other end is no verdict.
With --control, most leave their trigger out. When a bug is fixed, its script gives way to an ordinary test.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUGS = Path(__file__).with_name("bugs")
SCRIPTS = sorted(path for path in BUGS.glob("*.py") if not path.stem.endswith("kit"))
# These bugs depend on a race or on the machine's speed, so their scripts may see the right outcome.
RACES = Path(__file__).with_name("races.txt").read_text().split()
RIGHT, SHOWS = 0, 10
SECONDS = 300
# Many scripts must hit a moment or get a certain placement before they can judge.
TRIES = 3
CORES = 4
# With these a script leaves no process, ring or firewall rule behind, and its fixed ports are free.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
OWN_MEMORY = ["sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "sh"]
PROGRAMS = {
    "VALKEY_BIN": str(ROOT / "build-clients/bin"),
    "NODE_PATH": str(ROOT / "tests/clients/node_modules"),
    "KUBE_BIN": str(ROOT / "build-kubernetes/bin"),
    "QUORATE_EARLIER": str(ROOT / "build-release/quorate-0.3.1"),
}


class BugShows(Exception):
    pass


def own_cores():
    """Each worker has its own, so that a script that loads them on purpose disturbs no other."""
    cores = sorted(os.sched_getaffinity(0))
    first = CORES * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ",".join(str(cores[(first + index) % len(cores)]) for index in range(CORES))


def run(script):
    limited = ["timeout", "--verbose", "--signal=KILL", str(SECONDS), "taskset", "-c", own_cores()]
    with tempfile.TemporaryDirectory(prefix="quorate-") as scratch:
        os.chmod(scratch, 0o755)  # Some scripts run nodes as another user.
        return subprocess.run(
            [*limited, *APART, *OWN_MEMORY, sys.executable, "-B", script],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**PROGRAMS, **os.environ, "TMPDIR": scratch},
            errors="replace",
        )


def expected_to_fail(script):
    mark = pytest.mark.xfail(raises=BugShows, strict=script.stem not in RACES, reason="an open bug")
    return pytest.param(script, marks=mark, id=script.stem)


@pytest.mark.parametrize("script", map(expected_to_fail, SCRIPTS))
def test_the_outcome_is_right(script):
    runs = []
    for _ in range(TRIES):
        runs.append(done := run(script))
        if done.returncode == SHOWS:
            raise BugShows(done.stdout.strip().rpartition("\n")[2])
        if done.returncode == RIGHT and script.stem in RACES:
            return
    outputs = "\n".join(f"exit {each.returncode}: {each.stdout[-2000:]}" for each in runs)
    assert any(each.returncode == RIGHT for each in runs), f"the script could not judge:\n{outputs}"


def test_each_race_has_its_script():
    assert set(RACES) <= {script.stem for script in SCRIPTS}
