"""Merges what all the machines recorded. It trusts their clocks to agree within a tenth of a second."""

import collections
import json
import statistics
from pathlib import Path
from typing import Any

from . import phases, spans, stalls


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
        for name, share in {"p50": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "max": 1}.items():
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
    print(f"  {rate:.0f} ops/s over {connections} connections for {reports[0]['seconds']:.0f} s", end="")
    alone, sent = (sum(report[name] for report in reports) for name in ("sent_alone", "sent"))
    print(f", {alone / max(sent, 1):.1%} unpipelined")
    for kind in ("reads", "writes"):
        print(f"  {kind}, ms: {percentiles(reports, kind)}")
    for field in ("errors_by_cause", "retries_by_cause", "checks"):
        print(f"  {field}: {total([report[field] for report in reports])}")


def show_usage(records: list[Any]) -> None:
    for part in ("nodes", "servers", "generators"):
        rows = [row for record in records for row in record[part]]
        columns = {name: [row[name] for row in rows if name in row] for row in rows for name in row}
        figures = (f"{name} {statistics.median(v):.4g}/{max(v):.4g}" for name, v in columns.items())
        if part == "nodes" and rows:
            print(f"  The nodes used {sum(row['CPU %'] for row in rows) / 100:.1f} cores in all")
        if rows:
            print(f"  {len(rows)} {part}, median/most: {', '.join(figures)}")


def plot(reports: list[Any], faults: list[Any], origin: float, path: Path, between: list[float]) -> None:
    from matplotlib.figure import Figure

    rate: dict[float, float] = collections.defaultdict(float)
    latency: dict[str, dict[float, float]] = {"read": {}, "write": {}}
    for report in reports:
        series = report["series"]
        for index, operations in enumerate(series.get("operations", [])[: int(report["seconds"] * 10)]):
            moment = (round((report["start_unix_s"] - origin) * 10) + index) / 10
            if not between[0] <= moment <= between[1]:
                continue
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
        if not between[0] <= fault["at"] - origin <= between[1]:
            continue
        for axes in (top, bottom):
            axes.axvline(fault["at"] - origin, color="grey", linestyle=":")
        label = " " + fault["what"].split()[0]
        top.annotate(label, (fault["at"] - origin, 0.05), xycoords=("data", "axes fraction"))
    figure.savefig(path, dpi=110)


def show(folders: list[Path], picture: Path | None, between: list[float]) -> None:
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
    if gateways := gather(folders, "gateway"):
        print(f"{len(gateways)} gateways, preload included: {total(gateways)}")
    for name in ("stale", "heirs"):
        for group in together([r | {"at": r["start_unix_s"]} for r in gather(folders, name)], gap=5):
            longest = max(report["longest_write_outage_ms"] for report in group)
            print(
                f"The {name} clients from {group[0]['at'] - origin:.0f} s, out for {longest:.0f} ms:", end=" "
            )
            show_load(group)
    if gather(folders, "events"):
        probers = gather(folders, "prober")
        spans.show(origin, faults, reports, probers, events)
        phases.show(origin, faults, events, probers, gather(folders, "timeline"))
    else:
        print("No events were recorded, so faults are not judged")
    for group in together(gather(folders, "usage"), gap=0.5):
        print(f"Usage for {group[0]['seconds']:g} s from {group[0]['at'] - origin:.1f} s")
        show_usage(group)
    if stalled := gather(folders, "stalls"):
        stalls.show(stalled)
    for log in sorted(file for folder in folders for file in folder.rglob("history-*.log")):
        print("History check:", *log.read_text().splitlines()[-1:])
    if picture:
        plot(reports, faults, origin, picture, between)
