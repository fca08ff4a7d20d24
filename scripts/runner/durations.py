"""How long each long test took, which orders the queue. A stale figure costs only time."""

from collections.abc import Iterable
from functools import cache
from pathlib import Path

from .job import Outcome

FILE = Path(__file__).with_name("durations.txt")
USUAL, LONG = 3, 15


def without_suite(name: str) -> str:
    """A test's longest duration in any suite stands for all, which keeps the file small."""
    return name.partition(":")[2] or name


@cache
def long_tests() -> dict[str, int]:
    rows = (line.split(" ", 1) for line in FILE.read_text().splitlines())
    return {name: int(seconds) for seconds, name in rows}


def expected(name: str) -> int:
    return long_tests().get(without_suite(name), USUAL)


def learn(outcomes: Iterable[Outcome]) -> None:
    """Replaces the file, so the outcomes should be those of a whole run."""
    long = (each for each in outcomes if each.seconds >= LONG)
    longest = {without_suite(each.name): each.seconds for each in sorted(long, key=lambda each: each.seconds)}
    FILE.write_text("".join(f"{seconds:.0f} {name}\n" for name, seconds in sorted(longest.items())))
