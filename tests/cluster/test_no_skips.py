"""A skipped test passes for a developer, and fails in CI."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def statuses(command, **options):
    """The exit status for a developer, and in CI."""
    environments = (os.environ | {"QUORATE_NO_SKIPS": value} for value in ("", "1"))
    return [
        subprocess.run(command, env=env, capture_output=True, **options).returncode for env in environments
    ]


@pytest.mark.parametrize(
    "source",
    [
        "def test_x(): pytest.skip()",
        "@pytest.mark.skip\ndef test_x(): pass",
        "pytest.importorskip('no_such_module')",
    ],
)
def test_pytest(tmp_path, source):
    shutil.copy(ROOT / "tests" / "conftest.py", tmp_path)
    (tmp_path / "test_skipped.py").write_text(f"import pytest\n{source}\n")
    (tmp_path / "test_other.py").write_text("def test_y(): pass\n")
    developer, ci = statuses([sys.executable, "-m", "pytest", "-c", ROOT / "pyproject.toml", tmp_path])
    assert developer == 0 and ci != 0


def test_an_expected_failure_is_no_skip(tmp_path):
    shutil.copy(ROOT / "tests" / "conftest.py", tmp_path)
    (tmp_path / "test_open.py").write_text("import pytest\n@pytest.mark.xfail\ndef test_x(): assert False\n")
    command = [sys.executable, "-m", "pytest", "-c", ROOT / "pyproject.toml", tmp_path]
    done = subprocess.run(command, env=os.environ | {"QUORATE_NO_SKIPS": "1"}, capture_output=True, text=True)
    assert done.returncode == 0 and "1 xfailed" in done.stdout
