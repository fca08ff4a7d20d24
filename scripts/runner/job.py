"""What the queue runs, and what comes of it."""

from dataclasses import dataclass, field
from pathlib import Path

PASSED, FAILED, SKIPPED, XFAILED = "passed", "failed", "skipped", "xfailed"


@dataclass(frozen=True)
class Demand:
    """How many cores a job keeps busy."""

    cores: float
    own: bool = False  # No other job runs on them.
    idle: bool = False  # It only computes, so it gives way at once to a test that wakes.

    def __str__(self) -> str:
        return f"{self.cores:g} {'own' if self.own else 'idle' if self.idle else 'shared'}"


@dataclass(frozen=True)
class Outcome:
    name: str
    verdict: str
    seconds: float
    detail: str = ""
    processor_seconds: float = 0


@dataclass(frozen=True)
class Ending:
    """How a job's process ended. `folder` has its output, and whatever else it left."""

    status: int
    seconds: float
    processor_seconds: float
    folder: Path

    def output(self) -> str:
        return (self.folder / "output.log").read_text(errors="replace")


@dataclass(eq=False)
class Job:
    """One command, which passes if it exits with 0. It finds the folder for its results in $QUORATE_JOB."""

    name: str
    command: list[str]
    demand: Demand
    env: dict[str, str] = field(default_factory=dict)
    cwd: Path | None = None
    needs: tuple[str, ...] = ()  # The names of the jobs that must have passed.
    seconds: float = 0  # The longest job starts first.
    apart: bool = False  # It gets a network and a file system of its own, and a time limit.
    prepares: bool = False  # Other jobs wait for it, so it starts first. It counts only if it fails.

    def outcomes(self, ending: Ending) -> list[Outcome]:
        verdict, detail = (PASSED, "") if ending.status == 0 else (FAILED, ending.output())
        return [Outcome(self.name, verdict, ending.seconds, detail, ending.processor_seconds)]

    def sequels(self, ending: Ending) -> list["Job"]:
        """The jobs that this one has found."""
        return []
