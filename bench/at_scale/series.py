"""A load with a timetable of faults. Every machine works out the same one, and needs no word from another."""

import dataclasses
import functools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from . import nodes, stalls, timeline, traffic, usage
from .plan import Plan

NOTICE = 3  # Seconds before a step in which to choose its victims.
OUTAGE = 4  # Seconds until they come back.
LONG_PAUSE = 20
SECOND_FAULT_AFTER = 8
CROWD = 15000  # Connections to a paused primary, and as many to its heir.
CROWD_KEYS = 20000  # Few, since one shard must preload them all within seconds.
EVENTS_EVERY = 30

Step = Callable[[], object]


def next_rack(plan: Plan, turn: int) -> str:
    racks = sorted(set(plan.servers.values()))
    return f"rack={racks[turn % len(racks)]}"


def next_zone(plan: Plan, turn: int) -> str:
    zones = sorted({node.zone for node in plan.nodes})
    return f"zone={zones[turn % len(zones)]}"


def host_outside(plan: Plan, target: str) -> str:
    lost = {node.host for node in nodes.victims(plan, target, 0)}
    return f"host={next(host for host in plan.servers if host not in lost)}"


def next_shard(turn: int) -> int:
    """It counts from the last shard."""
    return -1 - turn


# The signal, its target, and for how long.
FAULTS: dict[str, Callable[[Plan, int], tuple[str, str, float]]] = {
    "kill-rack": lambda plan, turn: ("kill", next_rack(plan, turn), OUTAGE),
    "pause-rack": lambda plan, turn: ("pause", next_rack(plan, turn), OUTAGE),
    "kill-zone": lambda plan, turn: ("kill", next_zone(plan, turn), OUTAGE),
    "pause-zone": lambda plan, turn: ("pause", next_zone(plan, turn), OUTAGE),
    "pause-host": lambda plan, turn: ("pause", f"host={list(plan.servers)[turn]}", OUTAGE),
    "kill-rack-then-host": lambda plan, turn: ("kill", next_rack(plan, turn), OUTAGE),
    "kill-zone-then-host": lambda plan, turn: ("kill", next_zone(plan, turn), OUTAGE),
    "mark-rack": lambda plan, turn: ("mark", next_rack(plan, turn), 2 * OUTAGE),
    "mark-host": lambda plan, turn: ("mark", f"host={list(plan.servers)[turn]}", 2 * OUTAGE),
    "mark-all": lambda plan, _: ("mark", "all", 2 * OUTAGE),
    "power-cut": lambda plan, _: ("kill", "all", OUTAGE),
    "pause-primary": lambda _, turn: ("pause", f"shard={next_shard(turn)}", LONG_PAUSE),
    "kill-primaries": lambda plan, _: ("kill", f"primaries={(len(plan.nodes) // 3 - 1) // 2}", OUTAGE),
    "kill-machines": lambda plan, _: ("kill", f"machines={round(len(plan.servers) / 3)}", OUTAGE),
    "kill-primary": lambda _, turn: ("kill", f"shard={next_shard(turn)}", OUTAGE),
    "stale-clients": lambda _, turn: ("pause", f"shard={next_shard(turn)}", LONG_PAUSE),
}
DOUBLE_FAULTS = [name for name in FAULTS if name.endswith("-then-host")]


def double_victims(plan: Plan, name: str) -> set[str]:
    """Their addresses, if that fault comes first."""
    first = FAULTS[name](plan, 0)[1]
    return {
        node.address for each in (first, host_outside(plan, first)) for node in nodes.victims(plan, each, 0)
    }


def parse(text: str) -> list[str]:
    names = []
    for entry in filter(None, text.split(",")):
        name, _, count = entry.partition("*")
        if name not in FAULTS or not (count or "1").isdigit():
            raise SystemExit(f"{entry} is not NAME or NAME*COUNT; the faults are {', '.join(FAULTS)}")
        names += [name] * int(count or "1")
    return names


def crowd(plan: Plan, shard: int, start: float, end: float, name: str, options: list[str]) -> int:
    """Further clients of one shard."""
    if not any(map(plan.here, plan.generators)):
        return 0
    first, last = plan.status()["shards"][shard]["slots"][0]
    options = [*options, "--threads=1", "--confine", f"--first-slot={first}", f"--last-slot={last}"]
    keys = CROWD_KEYS // len(plan.generators)
    load = traffic.Load(CROWD / 5, CROWD, keys, end - start, start, 1, False, options, name)
    return traffic.run(plan, load)


def steps_of(plan: Plan, name: str, turn: int, at: float, every: float) -> list[tuple[float, Step]]:
    action, target, seconds = FAULTS[name](plan, turn)
    steps: list[tuple[float, Step]] = [(at, lambda: nodes.fault(plan, action, target, at, seconds))]
    back = at + seconds
    if name in DOUBLE_FAULTS:
        second, back = at + SECOND_FAULT_AFTER, at + every * 2 / 3
        steps.append((second, lambda: nodes.fault(plan, "kill", host_outside(plan, target), second, 0)))
    if name == "power-cut":
        steps.append((back, lambda: nodes.lose_memory(plan)))
    stays_off = name == "power-cut" and plan.me == next(iter(plan.servers))
    if action == "kill" and not stays_off:
        steps.append((back, lambda: nodes.start(plan, [], back)))
    if action == "mark" and plan.leads:
        steps.append((at, lambda: plan.record("fault", {"at": at + seconds, "what": "return"})))
    if name == "stale-clients":
        shard, end = next_shard(turn), at + seconds + 5
        lazy = ["--lazy-map", "--timeout=30"]
        steps.append((at - 12, lambda: crowd(plan, shard, at - 2, end, "stale", lazy)))
        steps.append((at + 2 + NOTICE, lambda: crowd(plan, shard, at + 8, end, "heirs", [])))
        steps.append((at + seconds, lambda: usage.measure(plan, at + seconds + 1, 2)))
    else:
        steps.append((at, lambda: usage.measure(plan, at - 0.3, 6 if action == "mark" else 3)))
    return steps


def run(plan: Plan, load: traffic.Load, faults: list[str], every: float) -> int:
    """The load runs for its own seconds, in which its cost is measured, and then on through the faults."""
    if not load.at:
        if faults:
            raise SystemExit("--faults needs --at")
        return traffic.run(plan, load)
    whole = dataclasses.replace(load, seconds=load.seconds + every * len(faults))
    steps: list[tuple[float, Step]] = []
    for turn, name in enumerate(faults):
        steps += steps_of(plan, name, turn, load.at + load.seconds + every * turn, every)
    steps.append((load.at, lambda: stalls.measure(plan, load.at + whole.seconds)))
    steps.append((load.at, lambda: timeline.measure(plan, load.at + whole.seconds)))
    if load.seconds >= 8:
        middle = load.at + load.seconds / 2 - 2
        steps.append((middle, lambda: usage.measure(plan, middle, 4)))
    if plan.leads:
        # Just before each fault, while every node is up. A killed node forgets its events.
        gap = every if faults else EVENTS_EVERY
        for left in range(0, int(whole.seconds), int(gap)):
            steps.append((load.at + whole.seconds - left, functools.partial(plan.record_events, gap + 5)))

    with ThreadPoolExecutor(len(steps) + 1) as pool:
        status = pool.submit(traffic.run, plan, whole)
        results = []
        for moment, step in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0, moment - NOTICE - time.time()))
            results.append(pool.submit(step))
    for result in results:
        result.result()
    return status.result()
