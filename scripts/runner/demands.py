"""How many cores each test of real processes gets. journal/decisions/one-queue-for-ci.md has the measurements."""

from .job import Demand


def plain(test: str, timed: bool) -> Demand:
    if test.startswith("tests/known/") or "sick" in test and test.startswith("tests/drills/"):
        return Demand(4, own=True)  # These judge milliseconds, or load their cores on purpose.
    if test.startswith("tests/kubernetes/test_pods.py"):
        return Demand(3, own=True)
    if timed or test.startswith(("tests/drills/", "tests/audit/")):
        return Demand(2, own=True)
    return Demand(1 if test.startswith(("tests/kubernetes/", "tests/clients/")) else 0.5)


def sanitized(test: str, timed: bool) -> Demand:
    if "_under_load" in test:
        return Demand(4, own=True)
    return Demand(3, own=True) if timed else Demand(0.75)
