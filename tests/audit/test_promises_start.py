"""The check of promises is too long for every change, so this shows at least that it starts."""

import subprocess
import sys
from pathlib import Path


def test_the_check_of_promises_builds_its_scenarios():
    command = [sys.executable, Path(__file__).with_name("promises.py"), "--help"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr
    assert "standby" in result.stdout
