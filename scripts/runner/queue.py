"""Runs every job once, the longest first, as soon as what it needs is ready and there are cores for it."""

import select
from collections.abc import Iterable

from .cores import Cores, pin
from .job import FAILED, Job, Outcome
from .machine import short_of_memory
from .process import Process
from .record import Record


class Queue:
    def __init__(self, jobs: Iterable[Job], cores: Cores, record: Record) -> None:
        self._cores, self._record = cores, record
        self._waiting: list[Job] = []
        self._running: list[Process] = []
        self._passed: set[str] = set()
        self._add(jobs)

    def run(self) -> None:
        """An interruption ends all jobs, and counts as a failure."""
        try:
            while self._start_jobs():
                self._record.watch(len(self._running), len(self._waiting))
                for process in select.select(self._running, [], [], 1)[0]:
                    self._finish(process)
        except KeyboardInterrupt:
            self._record.count(Outcome("the run", FAILED, 0), "It was interrupted")
            return
        finally:
            for process in self._running:
                print(f"Ended {process.job.name}, whose output is in {process.end().folder}")
        for job in self._waiting:
            missing = ", ".join(sorted(set(job.needs) - self._passed))
            self._record.count(Outcome(job.name, FAILED, 0), f"It could not start without {missing}")

    def _add(self, jobs: Iterable[Job]) -> None:
        """Length is counted in core-seconds. So wide jobs follow each other, and seldom wait for narrow ones to end."""
        self._waiting += jobs
        self._waiting.sort(key=lambda job: (not job.prepares, -job.seconds * job.demand.cores))

    def _start_jobs(self) -> bool:
        """Returns whether any job runs. A job passes one that waits for cores only if that delays nothing."""
        starting: list[Job] = []
        may_start = self._cores.fits
        for job in self._waiting:
            if not self._passed.issuperset(job.needs):
                continue
            if may_start(job) and not ((self._running or starting) and short_of_memory()):
                self._cores.take(job)
                starting.append(job)
            elif may_start == self._cores.fits:
                may_start = self._cores.costs_nothing
            elif not job.demand.own and not job.demand.idle:
                break
        self._move_jobs()
        for job in starting:
            self._waiting.remove(job)
            self._running.append(Process(job, self._cores.of(job), self._record.new_folder()))
        return bool(self._running)

    def _move_jobs(self) -> None:
        """The jobs that share cores leave those that a timed job takes, and spread to those that it gives back."""
        for process in self._running:
            if process.cores != (cores := self._cores.of(process.job)):
                process.cores = cores
                pin(process.pid, cores)

    def _finish(self, process: Process) -> None:
        self._running.remove(process)
        job, ending = process.job, process.end()
        self._cores.give_back(job)
        passed = self._record.add(job, ending, process.cores)
        self._add(job.sequels(ending))
        if passed:
            self._passed.add(job.name)
            self._record.forget(ending)
