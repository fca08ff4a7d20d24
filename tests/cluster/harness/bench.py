"""`quorate bench` in the background, as checked load during faults."""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

from .program import QUORATE, wait_until


class Bench:
    """Starts the load, and returns once it runs. An option such as value_size=500 gives --value-size 500."""

    def __init__(self, addresses, folder, env=None, **options):
        folder = Path(tempfile.mkdtemp(prefix="bench-", dir=folder))
        self._log, self._report = folder / "log", folder / "report.json"
        command = [QUORATE, "bench", *addresses, "--report", str(self._report)]
        for name, value in (
            {"rate": 2000, "keys": 5000, "threads": 1, "connections": 24, "duration": 900} | options
        ).items():
            command += ["--" + name.replace("_", "-"), *([] if value is True else [str(value)])]
        with self._log.open("w") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (env or {}))

    def wait_running(self, timeout=300):
        over = lambda: self._process.poll() is not None or "Running" in self._log.read_text()  # noqa: E731
        wait_until(over, "the preload", timeout)
        assert "Running" in self._log.read_text(), self._log.read_text()

    def wait_served(self):
        """Until a second from now on has passed with work done and no error."""
        seen = len(self._log.read_text().splitlines()) + 1
        served = lambda line: line.endswith(" 0 errors") and line.split()[2] != "0"  # noqa: E731
        wait_until(
            lambda: any(map(served, self._log.read_text().splitlines()[seen:])), "the load to be served"
        )

    def finish(self, stop=True, check=True):
        """Returns the report, having checked that no answer was wrong and no key was out of reach."""
        if stop:
            self._process.send_signal(signal.SIGINT)
        status = self._process.wait(300)
        assert not check or status == 0, self._log.read_text()[-4000:]
        report = json.loads(self._report.read_text())
        assert not check or (report["operations"] > 0 and report["checks"]["keys_unreachable"] == 0), (
            self._log.read_text()[-4000:]
        )
        return report

    def close(self):
        self._process.kill()
        self._process.wait()
