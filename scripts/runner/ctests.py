"""Jobs for the unit tests and simulators. One asks ctest for the tests, and each of its sequels runs one."""

import json
import os
import re
from dataclasses import dataclass, replace
from pathlib import Path

from . import durations
from .choice import Choice
from .job import FAILED, Demand, Ending, Job, Outcome

LEFT_OUT = re.compile(r"\[  SKIPPED \].*|.*DISABLED TEST.*")


class Ctest(Job):
    def outcomes(self, ending: Ending) -> list[Outcome]:
        (outcome,) = super().outcomes(ending)
        if os.environ.get("QUORATE_NO_SKIPS") and (skips := LEFT_OUT.findall(ending.output())):
            detail = "\n".join([outcome.detail, "QUORATE_NO_SKIPS is set, and this was skipped:", *skips])
            return [replace(outcome, verdict=FAILED, detail=detail)]
        return [outcome]


@dataclass(eq=False)
class FindCtests(Job):
    choice: Choice = Choice()

    def outcomes(self, ending: Ending) -> list[Outcome]:
        if ending.status == 0 and not json.loads(ending.output())["tests"]:
            return [Outcome(self.name, FAILED, 0, "The build has no tests. `make build-tests` adds them.")]
        return super().outcomes(ending)

    def sequels(self, ending: Ending) -> list[Job]:
        jobs: list[Job] = []
        for test in json.loads(ending.output())["tests"] if ending.status == 0 else []:
            name = f"{self.name}:{test['name']}"
            if not self.choice.has(name):
                continue
            properties = {each["name"]: each["value"] for each in test["properties"]}
            env = dict(each.split("=", 1) for each in properties.get("ENVIRONMENT", []))
            cwd = Path(properties["WORKING_DIRECTORY"])
            # ctest gives no command for a program that has not been built.
            command = test.get("command", ["sh", "-c", "echo It has not been built; false"])
            # A simulator has its own clock, but some unit tests use real sockets and timers.
            demand = Demand(1, idle=cwd.name != "unit")
            seconds = durations.expected(name)
            jobs += [
                Ctest(name, command, demand, env, cwd, seconds=seconds, apart=True)
                for _ in range(self.choice.repeats)
            ]
        return jobs
