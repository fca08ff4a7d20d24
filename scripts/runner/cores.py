"""Shares out the cores. A timed job has some to itself, and all other jobs share the rest."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from .job import Job


class Cores:
    def __init__(self, numbers: Iterable[int]) -> None:
        self.shared = set(numbers)
        self._count = len(self.shared)
        self._jobs: set[Job] = set()
        self._owned: dict[Job, set[int]] = {}
        self._in_use = 0.0

    def _needed(self, jobs: Iterable[Job]) -> float:
        """Tests that share cores mostly wait, so they may take half of those on which idle jobs compute."""
        demands = [job.demand for job in jobs]
        total = sum(min(each.cores, self._count) for each in demands)
        idle = sum(each.cores for each in demands if each.idle)
        tests = sum(each.cores for each in demands if not each.idle and not each.own)
        return total - min(tests, idle / 2)

    def fits(self, job: Job) -> bool:
        return self._needed([*self._jobs, job]) <= self._count

    def costs_nothing(self, job: Job) -> bool:
        return not job.demand.own and not job.demand.idle and self._needed([*self._jobs, job]) <= self._in_use

    def take(self, job: Job) -> None:
        assert job.demand.cores > 0 and self.fits(job)
        self._jobs.add(job)
        self._in_use = self._needed(self._jobs)
        if job.demand.own:
            self._owned[job] = set(sorted(self.shared)[: int(job.demand.cores)])
            self.shared = self.shared - self._owned[job]

    def give_back(self, job: Job) -> None:
        self._jobs.remove(job)
        self._in_use = self._needed(self._jobs)
        self.shared = self.shared | self._owned.pop(job, set())

    def of(self, job: Job) -> set[int]:
        return self._owned.get(job, self.shared)


def pin(pid: int, cores: set[int]) -> None:
    """Moves a process and its descendants. A thread moves before its children are listed, since new ones inherit."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):  # It has ended, or is one of the kernel's workers.
                os.sched_setaffinity(int(thread), cores)
                for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                    pin(int(child), cores)
