"""How many cores each test of real processes gets. journal/decisions/one-queue-for-ci.md has the measurements."""

from . import ROOT
from .job import Demand

UNTIMED, TIMED, LOADED = "untimed", "timed", "loaded"
RACES = tuple(f"[{name}]" for name in (ROOT / "tests/known/races.txt").read_text().split())


def plain(test: str, kind: str) -> Demand:
    if test.endswith(RACES) or (test.startswith("tests/drills/") and "sick" in test):
        return Demand(4, own=True)  # These judge milliseconds, or load their cores on purpose.
    if test.startswith("tests/kubernetes/test_pods.py"):
        return Demand(3, own=True)
    if kind != UNTIMED or test.startswith(("tests/drills/", "tests/audit/", "tests/known/")):
        return Demand(2, own=True)
    return Demand(1 if test.startswith(("tests/kubernetes/", "tests/clients/")) else 0.5)


def sanitized(test: str, kind: str) -> Demand:
    if "_under_load" in test:
        return Demand(4, own=True)
    # An untimed test uses about 0.8 cores. The rest is room for its bursts, which the builds use meanwhile.
    return {UNTIMED: Demand(1.25), TIMED: Demand(2, own=True), LOADED: Demand(3, own=True)}[kind]
