"""What clients and nodes saw between one fault and the next."""

import collections
import math
import statistics
from dataclasses import dataclass
from typing import Any

CLOCK_SLACK = 0.15
SETTLING = 0.5


@dataclass(frozen=True)
class Span:
    start: float
    end: float

    def __contains__(self, moment: float) -> bool:
        return self.start - CLOCK_SLACK <= moment < self.end - CLOCK_SLACK


def first_slot(shard: Any) -> int:
    return int(shard["slots"].replace(",", "-").split("-")[0])


def outages_in(span: Span, reports: list[Any]) -> tuple[dict[int, float], set[int]]:
    """Each shard's longest outage, and the shards that gave errors. A shard is known by its first slot."""
    longest: dict[int, float] = {}
    failing = set()
    for report in reports:
        for shard in report["shards"]:
            for outage in shard["outages"]:
                if report["start_unix_s"] + outage["at_s"] in span:
                    longest[first_slot(shard)] = max(longest.get(first_slot(shard), 0), outage["ms"])
            if any(report["start_unix_s"] + second in span for second in shard["errors_at_s"]):
                failing.add(first_slot(shard))
    return longest, failing


def ids_hit(fault: Any) -> dict[str, str]:
    """With their addresses."""
    return {
        node["id"]: node["address"] for node in fault["before"]["nodes"] if node["address"] in fault["nodes"]
    }


def damage(fault: Any) -> dict[int, str]:
    hit, found = ids_hit(fault), {}
    for shard in fault["before"]["shards"]:
        lost = hit.keys() & shard["in_sync"]
        if len(shard["in_sync"]) - len(lost) < 2:
            kind = "kept no copy" if len(lost) == len(shard["in_sync"]) else "kept one copy"
        else:
            kind = (
                "lost the primary" if shard["primary"] in hit else "lost a replica" if lost else "untouched"
            )
        found[shard["slots"][0][0]] = kind
    return found


def show_shards(span: Span, reports: list[Any], kinds: dict[int, str]) -> float:
    """Returns the worst outage of the shards that kept two copies."""
    longest, failing = outages_in(span, reports)
    groups = collections.defaultdict(list)
    for shard in kinds or {*longest, *failing}:
        groups[kinds.get(shard, "stalled")].append(shard)
    for kind, shards in sorted(groups.items()):
        times = [longest.get(shard, 0) for shard in shards]
        print(
            f"  {len(shards)} shards {kind}: write outage median {statistics.median(times):.0f} ms,",
            f"worst {max(times):.0f} ms; {len(failing.intersection(shards))} gave errors",
        )
    return max(
        (ms for shard, ms in longest.items() if not kinds.get(shard, "").startswith("kept")), default=0
    )


def series_in(span: Span, report: Any, name: str) -> list[float]:
    """One generator's figure for each tenth of a second."""
    start = report["start_unix_s"]
    return [value for index, value in enumerate(report["series"][name]) if start + index / 10 in span]


def show_requests(span: Span, reports: list[Any]) -> float:
    """What an application sees. Returns the longest wait."""
    slowest = [max(series_in(span, report, "max_ms"), default=0) for report in reports] or [0]
    failed = sum(sum(series_in(span, report, "errors")) for report in reports)
    settled = Span(span.start + SETTLING, min(span.end, span.start + SETTLING + 3))
    p99 = [ms for report in reports for ms in series_in(settled, report, "write_p99_ms")] or [0]
    print(
        f"  {failed:.0f} requests failed; the slowest took {max(slowest):.0f} ms",
        f"({statistics.median(slowest):.0f} at the median generator);",
        f"for 3 s from {SETTLING} s on, the median p99 of writes was {statistics.median(p99):.1f} ms",
    )
    return max(slowest)


def show_events(span: Span, events: list[Any], hit: dict[str, str]) -> None:
    steps = [event for event in events if event["time_us"] / 1e6 in span]
    # A node that is cut off is right to suspect the rest.
    steps = [event for event in steps if event["kind"] != "suspect" or event["from"] not in hit.values()]
    parts = []
    firsts: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for kind in ("suspect", "fail", "evict", "take-over", "first-write", "admit"):
        first_for = firsts[kind]
        for event in steps:
            if event["kind"] == kind:
                first_for.setdefault(
                    event.get("node", event["from"]), event["time_us"] / 1e3 - span.start * 1e3
                )
        if first_for:
            wrong = len(first_for.keys() - hit.keys()) if kind in ("suspect", "fail", "evict") else 0
            parts.append(
                f"{kind} {len(first_for)}{f' ({wrong} HEALTHY)' if wrong else ''}"
                f" at {min(first_for.values()):.0f}-{max(first_for.values()):.0f} ms"
            )
    if checks := [ms - firsts["suspect"].get(node, ms) for node, ms in firsts["fail"].items()]:
        parts.append(f"from suspicion to FAIL at most {max(checks):.0f} ms")
    elections = [event for event in steps if event["kind"] == "take-over"]
    if elections:
        most = max(collections.Counter(event["shard"] for event in elections).values())
        repeated = len(elections) - len({event["epoch"] for event in elections})
        parts.append(f"at most {most} take-overs in a shard, {repeated} repeated epochs")
    print(" ", "; ".join(parts) or "no suspicion, FAIL, eviction or take-over")


def show_prober(span: Span, probers: list[Any]) -> float:
    worst = max(outages_in(span, probers)[0].values(), default=0)
    print(f"  The prober's longest gap between two writes to a shard was {worst:.0f} ms")
    return worst


def show(origin: float, faults: list[Any], reports: list[Any], probers: list[Any], events: list[Any]) -> None:
    starts = [fault["at"] for fault in faults] + [math.inf]
    print("Before any fault")
    show_shards(Span(origin, starts[0]), reports, {})
    show_prober(Span(origin, starts[0]), probers)
    show_requests(Span(origin, starts[0]), reports)
    show_events(Span(origin, starts[0]), events, {})
    worst = collections.defaultdict(list)
    hit: dict[str, str] = {}
    for fault, end in zip(faults, starts[1:], strict=True):
        span, kinds, name = Span(fault["at"], end), {}, fault["what"].partition("=")[0]
        if fault.get("before"):
            hit, kinds = ids_hit(fault), damage(fault)
        print(f"At {span.start - origin:.1f} s: {fault['what']}", f"({len(hit)} nodes)" if kinds else "")
        worst[f"Outage after {name}"].append(show_shards(span, reports, kinds))
        worst[f"Prober's outage after {name}"].append(show_prober(span, probers))
        worst[f"Slowest request after {name}"].append(show_requests(span, reports))
        show_events(span, events, hit)
    for name, times in worst.items():
        runs = " ".join(f"{ms:.0f}" for ms in times)
        print(f"{name}: median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms ({runs})")
