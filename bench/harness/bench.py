"""`quorate bench` in the background, as checked load."""

import json
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

from .process import Process, flags
from .program import QUORATE, wait_until


class BenchRun(Process):
    """Starts the load. Its output goes to STEM.log, and its report to STEM.json."""

    def __init__(self, arguments: Iterable[str], stem: Path, env: Mapping[str, str] | None = None) -> None:
        super().__init__(Path(f"{stem}.log"))
        self._report = Path(f"{stem}.json")
        self.log_path.unlink(missing_ok=True)
        self.spawn([QUORATE, "bench", *arguments, "--report", str(self._report)], env, stdin=subprocess.PIPE)

    def _wait_for(self, text: str, timeout: float) -> None:
        wait_until(lambda: not self.running or text in self.log(), "the preload", timeout)
        assert text in self.log(), self.log()

    def after_preload(self, prepare: Callable[[], object], timeout: float = 3600) -> None:
        """For a run with --await-input: lets it begin once `prepare` has returned."""
        self._wait_for("Preloaded", timeout)
        prepare()
        assert self._process and self._process.stdin
        self._process.stdin.write(b"\n")
        self._process.stdin.flush()

    def wait_running(self, timeout: float = 300) -> None:
        self._wait_for("Running", timeout)

    def wait_served(self) -> None:
        """Until a second from now on has passed with work done and no error."""
        seen = len(self.log().splitlines()) + 1
        served = lambda line: line.endswith(" 0 errors") and line.split()[2] != "0"  # noqa: E731
        wait_until(lambda: any(map(served, self.log().splitlines()[seen:])), "the load to be served")

    def finish(self, stop: bool = True, check: bool = True, timeout: float | None = 300) -> dict[str, Any]:
        """Returns the report, having checked that no answer was wrong and no key was out of reach."""
        if stop:
            self.signal(signal.SIGINT)
        status = self.wait_down(timeout)
        assert not check or status == 0, self.log()[-4000:]
        report = json.loads(self._report.read_text())
        served = report["operations"] > 0 and report["checks"]["keys_unreachable"] == 0
        assert not check or served, self.log()[-4000:]
        return report

    def close(self) -> None:
        self.kill()


def prober_options(shards: int) -> list[str]:
    """For a client that writes to every shard each 20 to 50 ms, the more seldom the more shards there are."""
    every = min(max(shards // 10, 20), 50)
    return flags({"probe_every": every, "threads": 1, "connections": shards, "keys": 100000})


class Bench(BenchRun):
    """A light load that goes on until it is stopped. An option such as value_size=500 gives --value-size 500."""

    RATE = 2000

    def __init__(
        self, addresses: Iterable[str], folder: Path, env: Mapping[str, str] | None = None, **options: object
    ) -> None:
        light: dict[str, object] = {
            "rate": self.RATE,
            "keys": 5000,
            "threads": 1,
            "connections": 24,
            "duration": 900,
        }
        stem = Path(tempfile.mkdtemp(prefix="bench-", dir=folder)) / "bench"
        super().__init__([*addresses, *flags(light | options)], stem, env)
