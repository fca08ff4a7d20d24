"""A run's results, as it prints them and as it keeps them in a folder.

results.tsv  each test's verdict, seconds, processor seconds and name
jobs.tsv     each job's start, seconds, processor seconds, demand and name
load.txt     the machine's load in each second
NUMBER/      a failed job's output and logs, with the load while it ran
"""

import itertools
import shutil
import time
from collections import Counter
from pathlib import Path

from .job import FAILED, PASSED, SKIPPED, XFAILED, Ending, Job, Outcome
from .machine import Gauge

LINES_SHOWN = 60


def read_results(folder: Path) -> list[Outcome]:
    rows = (line.split("\t", 3) for line in (folder / "results.tsv").read_text().splitlines())
    return [Outcome(name, verdict, float(seconds), "", float(busy)) for verdict, seconds, busy, name in rows]


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._began = time.monotonic()
        self._numbers = itertools.count(1)
        self._counts: Counter[str] = Counter()
        self._failures: list[str] = []
        self._gauge = Gauge()
        self._load: list[tuple[float, str]] = []
        self._next_progress = 60

    def _now(self) -> float:
        return time.monotonic() - self._began

    def _append(self, name: str, *columns: object) -> None:
        with (self.folder / name).open("a") as file:
            print(
                *(f"{each:.1f}" if isinstance(each, float) else each for each in columns), sep="\t", file=file
            )

    def new_folder(self) -> Path:
        (folder := self.folder / str(next(self._numbers))).mkdir()
        return folder

    def watch(self, running: int, waiting: int) -> None:
        """Call it at least once a second."""
        now = self._now()
        if not self._load or now >= self._load[-1][0] + 1:
            self._load.append(
                (now, f"{time.strftime('%T')} {now:.0f} s: {running} jobs, {self._gauge.read()}")
            )
            self._append("load.txt", self._load[-1][1])
        if now >= self._next_progress:
            self._next_progress += 60
            print(
                f"At {now:.0f} s, {self._counts.total()} tests are done, {running} jobs run and {waiting} wait"
            )

    def add(self, job: Job, ending: Ending, cores: set[int]) -> bool:
        """Returns whether the job passed."""
        began = self._now() - ending.seconds
        self._append("jobs.tsv", began, ending.seconds, ending.processor_seconds, job.demand, job.name)
        outcomes = job.outcomes(ending)
        for outcome in outcomes:
            if outcome.verdict == FAILED or not job.prepares:
                self.count(outcome, f"The logs are in {ending.folder}")
        if any(outcome.verdict == FAILED for outcome in outcomes):
            load = [line for moment, line in self._load if moment >= began - 5]
            heading = f"{job.name} asked for {job.demand} cores, and ended on {sorted(cores)}"
            (ending.folder / "load.txt").write_text("\n".join([heading, *load, ""]))
            return False
        return True

    def forget(self, ending: Ending) -> None:
        shutil.rmtree(ending.folder)

    def count(self, outcome: Outcome, hint: str) -> None:
        self._counts[outcome.verdict] += 1
        self._append("results.tsv", outcome.verdict, outcome.seconds, outcome.processor_seconds, outcome.name)
        if outcome.verdict == FAILED:
            self._failures.append(outcome.name)
            lines = [line[:400] for line in outcome.detail.splitlines()[-LINES_SHOWN:]]
            print(f"FAILED {outcome.name}", *lines, f"That was at {self._now():.0f} s. {hint}", sep="\n    ")

    def conclude(self) -> bool:
        """Returns whether the run passed. One without any test has not."""
        counts = self._counts
        passed = counts[PASSED] + counts[XFAILED]
        print(f"The run took {self._now():.0f} s, and its results are in {self.folder}")
        if self._failures:
            print(
                f"`scripts/run-tests --failed {self.folder}` runs these again:", *self._failures, sep="\n    "
            )
        if counts[XFAILED] or counts[SKIPPED]:
            print(f"Open bugs showed as expected: {counts[XFAILED]}. Tests skipped: {counts[SKIPPED]}.")
        print(f"{passed} passed, {counts[FAILED]} failed")
        return passed > 0 and not self._failures
