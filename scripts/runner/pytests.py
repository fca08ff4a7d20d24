"""Jobs for pytest. One finds a suite's tests, and each of its sequels runs a few tests of one file."""

import json
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

from . import durations
from .choice import Choice
from .job import FAILED, Demand, Ending, Job, Outcome

PYTEST = [sys.executable, "-m", "pytest", "-p", "runner.plugin", "-p", "no:xdist", "--tb=short"]
# Starting pytest and a file system takes half a second, so short tests that are not timed share a start.
BATCH_SECONDS = 15
# A timed test whose duration is not on file usually takes this long.
TIMED_SECONDS = 8


@dataclass(eq=False)
class Batch(Job):
    suite: str = ""
    tests: list[str] = field(default_factory=list)

    def outcomes(self, ending: Ending) -> list[Outcome]:
        """A test without an outcome has failed, and so has a pytest that fails with no test to blame."""
        file = ending.folder / "outcomes.jsonl"
        told = (
            [Outcome(**json.loads(line)) for line in file.read_text().splitlines()] if file.exists() else []
        )
        by_test = {outcome.name: outcome for outcome in told}
        silent = Outcome("", FAILED, 0, f"{ending.output()}\npytest ended with {ending.status}")
        outcomes = [replace(by_test.get(test, silent), name=f"{self.suite}:{test}") for test in self.tests]
        if ending.status != 0 and all(outcome.verdict != FAILED for outcome in outcomes):
            outcomes[-1] = replace(outcomes[-1], verdict=FAILED, detail=silent.detail)
        return outcomes


def batches(tests: list[str]) -> Iterator[list[str]]:
    batch: list[str] = []
    for test in tests:
        if batch and seconds_of([*batch, test]) > BATCH_SECONDS:
            yield batch
            batch = []
        batch.append(test)
    yield batch


def seconds_of(tests: list[str]) -> int:
    return sum(durations.expected(f":{test}") for test in tests)


@dataclass(eq=False)
class FindPytests(Job):
    """`demand_of` takes a test's name, and its kind."""

    choice: Choice = Choice()
    demand_of: Callable[[str, str], Demand] = lambda test, kind: Demand(1)

    def sequels(self, ending: Ending) -> list[Job]:
        """If one file cannot be read, the others still run."""
        found = ending.folder / "found.json"
        alike: dict[tuple[str, Demand], list[str]] = {}
        for test in json.loads(found.read_text()) if found.exists() else []:
            if self.choice.has(f"{self.name}:{test['id']}"):
                key = test["id"].partition("::")[0], self.demand_of(test["id"], test["kind"])
                alike.setdefault(key, []).append(test["id"])
        return [
            Batch(
                f"{self.name}:{batch[0]}",
                [*PYTEST, file],
                demand,
                self.env | {"QUORATE_TESTS": json.dumps(batch)},
                self.cwd,
                seconds=max(seconds_of(batch), TIMED_SECONDS if demand.own else 0),
                apart=True,
                suite=self.name,
                tests=batch,
            )
            for (file, demand), tests in alike.items()
            for batch in ([[test] for test in tests] if demand.own else batches(tests))
            for _ in range(self.choice.repeats)
        ]
