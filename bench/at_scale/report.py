"""Merges what all the machines recorded. It trusts their clocks to agree within a tenth of a second."""

import collections
import json
import math
import statistics
from pathlib import Path
from typing import Any

CLOCK_SLACK = 0.15


def gather(folders: list[Path], kind: str) -> list[Any]:
    files = sorted(file for folder in folders for file in folder.rglob(f"{kind}-*.json"))
    return [json.loads(text) for file in files if (text := file.read_text())]


def together(records: list[Any], gap: float) -> list[list[Any]]:
    """Groups the records that different machines made of one step."""
    groups: list[list[Any]] = []
    for record in sorted(records, key=lambda record: record["at"]):
        if not groups or record["at"] > groups[-1][0]["at"] + gap:
            groups.append([])
        groups[-1].append(record)
    return groups


def percentiles(reports: list[Any], kind: str) -> str:
    buckets = sorted(bucket for report in reports for bucket in report[kind]["histogram_us"])
    total, seen, found = sum(count for _, count in buckets), 0, {}
    for bound, count in buckets:
        seen += count
        for name, share in {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}.items():
            if name not in found and seen >= share * total:
                found[name] = f"{name} {bound / 1000:.2f}"
    return ", ".join(found.values())


def total(counts: list[dict[str, Any]]) -> dict[str, int]:
    sums: collections.Counter[str] = collections.Counter()
    for entry in counts:
        sums.update({name: count for name, count in entry.items() if isinstance(count, int)})
    return dict(sums)


def show_load(reports: list[Any]) -> None:
    starts = [report["start_unix_s"] for report in reports]
    rate, connections = (
        sum(report[name] for report in reports) for name in ("ops_per_second", "connections")
    )
    print(f"{len(reports)} generators, started within {max(starts) - min(starts):.1f} s of each other")
    print(f"  {rate:.0f} ops/s over {connections} connections for {reports[0]['seconds']:.0f} s")
    for kind in ("reads", "writes"):
        print(f"  {kind}, ms: {percentiles(reports, kind)}")
    for field in ("errors_by_cause", "retries_by_cause", "checks"):
        print(f"  {field}: {total([report[field] for report in reports])}")


def show_span(title: str, start: float, end: float, reports: list[Any], events: list[Any]) -> None:
    def inside(moment: float) -> bool:
        return start - CLOCK_SLACK <= moment < end - CLOCK_SLACK

    outages: dict[str, float] = {}
    failing = set()
    for report in reports:
        for shard in report["shards"]:
            for outage in shard["outages"]:
                if inside(report["start_unix_s"] + outage["at_s"]):
                    outages[shard["slots"]] = max(outages.get(shard["slots"], 0), outage["ms"])
            if any(inside(report["start_unix_s"] + second) for second in shard["errors_at_s"]):
                failing.add(shard["slots"])
    print(title)
    if outages:
        worst, median = max(outages.values()), statistics.median(outages.values())
        print(f"  write outage: worst {worst:.0f} ms, median {median:.0f} ms, in {len(outages)} shards")
    print(f"  {len(failing)} shards gave errors")

    steps = [event for event in events if inside(event["time_us"] / 1e6)]
    if steps:
        print(f"  events: {dict(collections.Counter(event['kind'] for event in steps))}")
    for kind in ("fail", "take-over"):
        first_for: dict[str, float] = {}
        for event in steps:
            if event["kind"] == kind:
                first_for.setdefault(event["node"], event["time_us"] / 1e3 - start * 1e3)
        if first_for:
            print(
                f"  {kind}: {len(first_for)} nodes, after {min(first_for.values()):.0f} to {max(first_for.values()):.0f} ms"
            )
    elections = [event for event in steps if event["kind"] == "take-over"]
    if elections:
        most = max(collections.Counter(event["shard"] for event in elections).values())
        repeated = len(elections) - len({event["epoch"] for event in elections})
        print(f"  at most {most} take-overs in one shard; {repeated} repeated epochs")


def show_usage(rows: list[dict[str, float]]) -> None:
    for name in rows[0] if rows else ():
        values = [row[name] for row in rows]
        print(
            f"  {name:<14} median {statistics.median(values):9.2f}   max {max(values):9.2f}   ({len(rows)} nodes)"
        )


def plot(reports: list[Any], faults: list[Any], origin: float, path: Path) -> None:
    from matplotlib.figure import Figure

    rate: dict[float, float] = collections.defaultdict(float)
    latency: dict[str, dict[float, float]] = {"read": {}, "write": {}}
    for report in reports:
        series = report["series"]
        for index, operations in enumerate(series.get("operations", [])[: int(report["seconds"] * 10)]):
            moment = (round((report["start_unix_s"] - origin) * 10) + index) / 10
            rate[moment] += operations / 100
            for kind, worst in latency.items():
                worst[moment] = max(worst.get(moment, 0), series[f"{kind}_p99_ms"][index])

    figure = Figure(figsize=(9, 5), layout="constrained")
    top, bottom = figure.subplots(2, sharex=True)
    top.plot(*zip(*sorted(rate.items()), strict=True), linewidth=1)
    top.set(ylabel="thousand ops/s", ylim=0)
    for kind, worst in latency.items():
        bottom.semilogy(*zip(*sorted(worst.items()), strict=True), linewidth=1, label=f"{kind}s")
    bottom.set(ylabel="worst p99, ms", xlabel="seconds")
    bottom.legend()
    for fault in faults:
        for axes in (top, bottom):
            axes.axvline(fault["at"] - origin, color="grey", linestyle=":")
        top.annotate(
            fault["what"], (fault["at"] - origin, 0.03), xycoords=("data", "axes fraction"), rotation=90
        )
    figure.savefig(path, dpi=110)


def show(folders: list[Path], picture: Path | None) -> None:
    reports = [report for report in gather(folders, "bench") if report["operations"]]
    distinct = {
        (event["time_us"], event["from"], event["text"]): event
        for batch in gather(folders, "events")
        for event in batch
    }
    events = [distinct[key] for key in sorted(distinct)]
    origin = min((report["start_unix_s"] for report in reports), default=0)
    faults = [group[0] for group in together(gather(folders, "fault"), gap=1) if group[0]["at"] >= origin]

    if reports:
        show_load(reports)
    starts = [fault["at"] for fault in faults] + [math.inf]
    show_span("Before any fault", origin, starts[0], reports, events)
    for fault, end in zip(faults, starts[1:], strict=True):
        size = f" ({len(fault['nodes'])} nodes)" if fault.get("nodes") else ""
        show_span(
            f"At {fault['at'] - origin:.1f} s: {fault['what']}{size}", fault["at"], end, reports, events
        )
    for group in together(gather(folders, "usage"), gap=2):
        print(f"Usage for {group[0]['seconds']:g} s from {group[0]['at'] - origin:.1f} s")
        show_usage([row for record in group for row in record["nodes"]])
    for log in sorted(file for folder in folders for file in folder.rglob("history-*.log")):
        print("History check:", *log.read_text().splitlines()[-1:])
    if picture:
        plot(reports, faults, origin, picture)
