"""The executable under test, which the environment variable QUORATE can name."""

import os
import subprocess
import time
from pathlib import Path

QUORATE = os.path.abspath(os.environ.get("QUORATE", Path(__file__).parents[3] / "build" / "quorate"))


def quorate(*arguments, check=True, timeout=180, input="", env=None):
    """Runs a subcommand to its end. Returns the CompletedProcess, with text in stdout and stderr."""
    command = [QUORATE, *map(str, arguments)]
    environment = {**os.environ, **(env or {})}
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, input=input, env=environment
    )
    assert not check or done.returncode == 0, f"{command} gave {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def wait_until(condition, what="", timeout=60):
    """Returns the first true value of condition(). A connection that fails counts as false."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            if last := condition():
                return last
        except OSError as error:
            last = error
        assert time.monotonic() < deadline, f"waited {timeout} s for {what or condition}; last saw {last!r}"
        time.sleep(0.02)
