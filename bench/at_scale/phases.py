"""Where the time of each fault went: when its shards ended each phase, and why the last ones were last."""

import math
from typing import Any

from . import timeline
from .spans import Span, first_slot, ids_hit

STEPS = ("suspect", "fail", "take-over", "evict", "first-write")
RESUMED = "prober's write"
LAST_SHOWN = 3
GAP_BEGINS_WITHIN = 1  # Second. A later gap is the machines' noise, or a second effect of the fault.

Phases = dict[str, float]  # The Unix time at which a shard ended each.


def share_done(times: list[float], share: float) -> float:
    return sorted(times)[math.ceil(share * len(times)) - 1]


def phases_of(shard: Any, lost: set[str], span: Span, events: list[Any], probers: list[Any]) -> Phases:
    """A shard's writes have resumed at the end of the prober's longest gap."""
    found: Phases = {}
    for event in events:
        about_the_lost = event["kind"] in ("take-over", "first-write") or event["node"] in lost
        if event["shard"] == shard["shard"] and about_the_lost:
            found.setdefault(event["kind"], event["time_us"] / 1e6)
    gaps = [
        (gap["ms"] / 1000, prober["start_unix_s"] + gap["at_s"])
        for prober in probers
        for probed in prober["shards"]
        if first_slot(probed) == shard["slots"][0][0]
        for gap in probed["outages"]
        if prober["start_unix_s"] + gap["at_s"] in Span(span.start, span.start + GAP_BEGINS_WITHIN)
    ]
    return found | ({RESUMED: sum(max(gaps))} if gaps else {})


def show_fault(fault: Any, span: Span, events: list[Any], probers: list[Any], timelines: list[Any]) -> None:
    def after(moment: float) -> str:
        return f"{(moment - span.start) * 1000:.0f}"

    hit = ids_hit(fault)
    hosts = {node["id"]: node["host"] for node in fault["before"]["nodes"]}
    events = [event for event in events if event["kind"] in STEPS and event["time_us"] / 1e6 in span]
    events = [event for event in events if event["from"] not in hit.values()]
    shards = {shard["shard"]: shard for shard in fault["before"]["shards"] if hit.keys() & shard["in_sync"]}
    done = {
        number: phases_of(shard, hit.keys() & shard["in_sync"], span, events, probers)
        for number, shard in shards.items()
    }
    for name, primary in (("the primary", True), ("a replica", False)):
        group = [done[number] for number, shard in shards.items() if (shard["primary"] in hit) == primary]
        print(f"  {len(group)} shards lost {name}. Half, 90% and all had ended each phase by, in ms:")
        for step in (*STEPS, RESUMED):
            if times := [phases[step] for phases in group if step in phases]:
                print(f"    {step} ({len(times)}):", *(after(share_done(times, s)) for s in (0.5, 0.9, 1)))
    resumed = {number: phases[RESUMED] for number, phases in done.items() if RESUMED in phases}
    if not resumed:
        return
    spared = [record for record in timelines if record["host"] not in {hosts[node] for node in hit}]
    most = share_done(list(resumed.values()), 0.9)
    servers = [record for record in spared if record["server"]]
    print(f"  The other servers, until 90% had resumed: {timeline.describe(servers, span.start, most)}")
    for number in sorted(resumed, key=lambda number: -resumed[number])[:LAST_SHOWN]:
        steps = ", ".join(f"{step} {after(moment)}" for step, moment in done[number].items())
        print(f"  Shard {number} had {len(shards[number]['in_sync'])} copies: {steps}")
        for host in (hosts[node] for node in shards[number]["in_sync"] if node not in hit):
            own = [record for record in spared if record["host"] == host]
            print(f"    {host}: {timeline.describe(own, span.start, resumed[number])}")


def show(
    origin: float, faults: list[Any], events: list[Any], probers: list[Any], timelines: list[Any]
) -> None:
    starts = [fault["at"] for fault in faults] + [math.inf]
    print("Where the time went, before any fault")
    for name, server in (("Servers", True), ("Generators", False)):
        group = [record for record in timelines if record["server"] == server]
        print(f"  {name}: {timeline.describe(group, origin, starts[0])}")
    for fault, end in zip(faults, starts[1:], strict=True):
        if fault.get("before"):
            print(f"Where the time went at {fault['at'] - origin:.1f} s: {fault['what']}")
            show_fault(fault, Span(fault["at"], end), events, probers, timelines)
