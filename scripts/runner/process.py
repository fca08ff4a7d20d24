"""Starts a job's process, and ends it."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from functools import cache
from pathlib import Path

from . import ROOT
from .job import Ending, Job

APART = str(Path(__file__).with_name("apart"))
KEEP_LOGS = str(Path(__file__).with_name("keep-logs"))


@cache
def can_keep_apart() -> bool:
    """An ordinary user cannot, and neither can root in most containers."""
    with tempfile.TemporaryDirectory() as scratch:
        trial = subprocess.run([APART, "true"], env=os.environ | {"TMPDIR": scratch}, capture_output=True)
    if trial.returncode != 0:
        print(f"The tests share one network and one disk: {trial.stderr.decode().strip()}")
    return trial.returncode == 0


def as_developer() -> list[str]:
    """Under sudo, what a build writes must still belong to the developer."""
    if "SUDO_UID" not in os.environ or os.geteuid() != 0:
        return []
    return ["setpriv", "--reuid", os.environ["SUDO_UID"], "--regid", os.environ["SUDO_GID"], "--init-groups"]


class Process:
    """Its descriptor becomes readable when it has ended."""

    def __init__(self, job: Job, cores: set[int], folder: Path) -> None:
        self.job, self.cores, self._folder = job, cores, folder
        self._scratch = tempfile.mkdtemp(prefix="q")  # The path of a socket in it may have only 107 bytes.
        os.chmod(self._scratch, 0o1777)  # Some tests run nodes as another user.
        wrapper = [*([APART] if can_keep_apart() else []), KEEP_LOGS] if job.apart else as_developer()
        if job.demand.idle:
            wrapper += ["chrt", "--idle", "0"]
        self._began = time.monotonic()
        with (folder / "output.log").open("wb") as output:
            self._child = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *wrapper, *job.command],
                cwd=job.cwd or ROOT,
                env=os.environ | job.env | {"TMPDIR": self._scratch, "QUORATE_JOB": str(folder)},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                process_group=0,
            )
        self.pid = self._child.pid
        self._handle = os.pidfd_open(self.pid)

    def fileno(self) -> int:
        return self._handle

    def end(self) -> Ending:
        """Kills whatever is left of it."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, signal.SIGKILL)
        _, status, usage = os.wait4(self.pid, 0)
        self._child.returncode = os.waitstatus_to_exitcode(status)
        os.close(self._handle)
        shutil.rmtree(self._scratch, ignore_errors=True)
        seconds = time.monotonic() - self._began
        return Ending(self._child.returncode, seconds, usage.ru_utime + usage.ru_stime, self._folder)
