"""The runner's part inside pytest. It talks to the runner through $QUORATE_TESTS and files in $QUORATE_JOB."""

import inspect
import json
import os
import re
from pathlib import Path
from typing import Any

from .demands import LOADED, TIMED, UNTIMED

FOLDER = Path(os.environ["QUORATE_JOB"])
# A test that runs pytest itself must not pass this on.
CHOSEN = json.loads(os.environ.pop("QUORATE_TESTS", "null"))


def kind_of(item: Any) -> str:
    """A test judges time if it runs a checked load, reads a stopwatch, or says so."""
    if "load" in item.fixturenames:
        return LOADED
    reads_clock = re.search(r"\b(monotonic|perf_counter)\(", inspect.getsource(item.function))
    return TIMED if reads_clock or item.get_closest_marker("timed") else UNTIMED


def processor_seconds() -> float:
    return sum(os.times()[:4])


def pytest_collection_modifyitems(items: list[Any]) -> None:
    if CHOSEN is not None:
        items[:] = [item for item in items if item.nodeid in CHOSEN]


def pytest_collection_finish(session: Any) -> None:
    if CHOSEN is None:
        found = [{"id": item.nodeid, "kind": kind_of(item)} for item in session.items]
        (FOLDER / "found.json").write_text(json.dumps(found))


reports: list[Any] = []
before = 0.0


def pytest_runtest_logstart() -> None:
    global before
    before = processor_seconds()
    reports.clear()


def pytest_runtest_logreport(report: Any) -> None:
    reports.append(report)


def pytest_runtest_logfinish(nodeid: str) -> None:
    failures = [report.longreprtext for report in reports if report.failed]
    skips = ["xfailed" if hasattr(report, "wasxfail") else "skipped" for report in reports if report.skipped]
    outcome = {
        "name": nodeid,
        "verdict": "failed" if failures else skips[0] if skips else "passed",
        "seconds": sum(report.duration for report in reports),
        "detail": "\n".join(failures),
        "processor_seconds": processor_seconds() - before,
    }
    with (FOLDER / "outcomes.jsonl").open("a") as file:
        print(json.dumps(outcome), file=file)
