"""A program in the background, and one that answers on a port."""

import os
import re
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from .connection import Connection
from .program import wait_until


def flags(settings: Mapping[str, object]) -> list[str]:
    """node_timeout=500 gives --node-timeout 500, and True gives the flag alone."""
    return [
        word
        for name, value in settings.items()
        for word in ("--" + name.replace("_", "-"), *([] if value is True else [str(value)]))
    ]


def signal_at_once(pids: Sequence[int], number: int) -> None:
    """Sends at real-time priority, if that is allowed. Otherwise the first victims' peers hold up the later signals."""
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    except PermissionError:
        print("Real-time priority is not allowed, so the signals may be spread out", file=sys.stderr)
    for pid in pids:
        os.kill(pid, number)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


class Process:
    """Each run's output is added to the file at `log_path`."""

    def __init__(self, log_path: Path) -> None:
        self.log_path = log_path
        self._process: subprocess.Popen[bytes] | None = None

    def spawn(self, command: Sequence[str], env: Mapping[str, str] | None = None, **options: Any) -> None:
        """`options` are Popen's."""
        assert not self.running
        with self.log_path.open("ab") as log:
            options = {"stdin": subprocess.DEVNULL, "env": {**os.environ, **(env or {})}, **options}
            self._process = subprocess.Popen(command, stdout=log, stderr=log, **options)

    @property
    def started(self) -> bool:
        return self._process is not None

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def pid(self) -> int:
        assert self._process
        return self._process.pid

    def signal(self, number: int) -> None:
        if self._process:
            self._process.send_signal(number)

    def wait_down(self, timeout: float | None = 60) -> int:
        """Returns the exit status."""
        assert self._process
        return self._process.wait(timeout)

    def kill(self) -> None:
        if self.running:
            self.signal(signal.SIGKILL)
            self.wait_down()

    def terminate(self) -> int:
        """A planned stop. Returns the exit status."""
        self.signal(signal.SIGTERM)
        return self.wait_down()

    def pause(self) -> None:
        """The kernel can lose a SIGSTOP that closely follows a SIGCONT, so it is sent until it holds."""
        self.signal(signal.SIGSTOP)
        while not os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOWAIT | os.WNOHANG):
            time.sleep(0.0002)
            self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def cpu_seconds(self) -> float:
        """Of all its threads, in user space and in the kernel."""
        return time.clock_gettime(~self.pid << 3 | 2)

    def heap(self) -> int:
        """Resident anonymous memory, in bytes."""
        return int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text())[0]) * 1024

    def peak(self) -> int:
        """The most bytes that have been resident since the last call, without the program's own file."""
        status = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{self.pid}/status").read_text()))
        Path(f"/proc/{self.pid}/clear_refs").write_text("5")
        return (int(status["VmHWM"]) - int(status["RssFile"])) << 10

    def log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def wait_logged(self, pattern: str) -> re.Match[str]:
        """A thread of its own writes the log, so a line may come after the effect that it tells of."""
        return wait_until(lambda: re.search(pattern, self.log()), f"{pattern!r} in {self.log_path}")


class Server(Process):
    """A process that speaks RESP, and keeps its files in `dir`."""

    def __init__(self, dir: Path, port: int) -> None:
        super().__init__(dir.with_name(dir.name + ".log"))
        self.dir = dir
        self.host = "127.0.0.1"
        self.port = port

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    def start(self, wait: bool = True) -> None:
        raise NotImplementedError

    def access(self) -> tuple[str | None, ssl.SSLContext | None]:
        """The password and the TLS context for connect()."""
        return None, None

    def connect(self, timeout: float = 30) -> Connection:
        return Connection(self.host, self.port, timeout, *self.access())

    def call(self, *command: object, timeout: float = 30) -> Any:
        """One command on a new connection."""
        with self.connect(timeout) as connection:
            return connection.call(*command)

    def info(self, section: str = "all") -> dict[str, str]:
        return dict(line.split(":", 1) for line in self.call("INFO", section).splitlines() if ":" in line)
