"""The executable under test, which the environment variable QUORATE can name."""

import os
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

QUORATE = os.path.abspath(os.environ.get("QUORATE", Path(__file__).parents[2] / "build" / "quorate"))


def quorate(
    *arguments: object,
    check: bool = True,
    timeout: float = 180,
    input: str = "",
    env: Mapping[str, str] | None = None,
    program: str = QUORATE,
) -> subprocess.CompletedProcess[str]:
    """Runs a subcommand to its end. Returns the CompletedProcess, with text in stdout and stderr."""
    command = [program, *map(str, arguments)]
    environment = {**os.environ, **(env or {})}
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, input=input, env=environment
    )
    assert not check or done.returncode == 0, f"{command} gave {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def wait_until(condition: Callable[[], Any], what: object = "", timeout: float = 60) -> Any:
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


def forced_io_threads(program: str) -> dict[str, object]:
    """A test's load is too light to start I/O threads, so $IO_THREADS gives them to every node and gateway."""
    count = os.environ.get("IO_THREADS")
    return {"io_threads": count} if count and program == QUORATE else {}
