"""Judges a cluster whose faults are caused from outside."""

import contextlib
import gc
import math
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from audit_judge import outages
from audit_nodes import say
from audit_rounds import Cost, Rounds, await_operator_or
from audit_wire import Failure, admin, ask

CLOCK_ERROR = 0.2


def answers(address):
    with contextlib.suppress(OSError):
        return bool(ask(address, "PING", timeout=1))
    return False


def watch_for_blackouts(addresses, dark):
    """Adds to `dark` the times at which most nodes gave no answer."""
    with ThreadPoolExecutor(len(addresses)) as pool, contextlib.suppress(RuntimeError):  # Python is exiting.
        while True:
            since = time.monotonic()
            if 2 * sum(pool.map(answers, addresses)) < len(addresses):
                dark.append(since)
            time.sleep(0.25)


def clock(moment):
    return time.strftime("%H:%M:%S", time.gmtime(moment + time.time() - time.monotonic()))


def check_outages(gaps, dark, limit):
    """If most nodes were down during an outage, its limit starts at the last moment when they were."""
    for start, length, tag in sorted(gaps):
        since = max([start, *(moment for moment in dark if moment <= start + length)])
        blackout = since > start
        say(f"  {tag} took no write for {length:.2f} s from {clock(start)}{', in a blackout' * blackout}")
        if start + length - since > limit:
            yield f"outage: {length:.1f} s on {tag} from {clock(start)}"


def list_errors(ops, gateway):
    """The observer cannot know which faults a shard should survive, so it leaves these to the reader."""
    failed = [op for op in ops if op.node == f"gateway {gateway}" and isinstance(op.reply, Failure)]
    seconds = sorted({(clock(op.end), op.reply.split()[0]) for op in failed})
    say(f"  {len(failed)} errors at {gateway}: {', '.join(map(' '.join, seconds))}")


def judge_records(options):
    """Judges what `observe` saved. It also replays the transactions on Redis, which `observe` does not."""
    records = sorted(options.dir.glob("record-*.pickle.gz"))
    if not records:
        raise SystemExit(f"{options.dir} holds no record")
    rounds = Rounds([], options.dir, options.port, clock_error=CLOCK_ERROR)
    for path in records:
        rounds.judge_saved(path)
    return rounds


def observe(options):
    options.dir.mkdir(parents=True)
    addresses = [node["address"] for node in admin(options.address, "STATUS")["nodes"]]
    load_options = {"gateways": options.gateway, "tags": options.tags, "pause": options.pause}
    rounds = Rounds(
        addresses, options.dir, options.port, clock_error=CLOCK_ERROR, replay=False, **load_options
    )
    rounds.keep_records = True
    deadline, dark = time.monotonic() + options.duration, []

    def finish(*_):
        nonlocal deadline
        deadline = 0

    gc.disable()  # A pass over a long record stops every client for a second, which would look like an outage.
    signal.signal(signal.SIGTERM, finish)
    threading.Thread(target=watch_for_blackouts, args=(addresses, dark), daemon=True).start()
    while time.monotonic() < deadline:
        load = rounds.begin()
        load.hard_times.append((0, math.inf))
        load.stops += [(0, math.inf, gateway) for gateway in options.gateway[1:]]
        say("running")
        stopped = await_operator_or(lambda: time.monotonic() > deadline, addresses, math.inf)
        say("judging")
        gaps = outages(load.ops, None if stopped else time.monotonic())
        load.complaints += check_outages(gaps, dark, options.outage_limit)
        for gateway in options.gateway[:1]:
            list_errors(load.ops, gateway)
        rounds.end(Cost.UNSYNCED_WRITES if options.recovered else None)
    return rounds
