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
        self._taken: dict[Job, float] = {}
        self._owned: dict[Job, set[int]] = {}

    def _wanted(self, job: Job) -> float:
        return min(job.demand.cores, self._count)

    def fits(self, job: Job) -> bool:
        return sum(self._taken.values()) + self._wanted(job) <= self._count

    def take(self, job: Job) -> None:
        assert job.demand.cores > 0 and self.fits(job)
        self._taken[job] = self._wanted(job)
        if job.demand.own:
            self._owned[job] = set(sorted(self.shared)[: int(self._wanted(job))])
            self.shared = self.shared - self._owned[job]

    def give_back(self, job: Job) -> None:
        del self._taken[job]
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
