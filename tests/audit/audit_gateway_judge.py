"""Checks what docs/gateway.md promises about errors. Its other promises are judged like a node's."""

import bisect
import itertools
import math
from collections import defaultdict

from audit_wire import Failure

DOWN_TIME, HOLD_TIME, DOUBT_TIME = 2, 10, 30
SLACK = 0.1


def doubt_time(op):
    """A write to a shard that is down is given up early if other shards' replies wait behind it."""
    return DOWN_TIME if op.holds_up_others and " is down" in op.reply else DOUBT_TIME


def check_gateway_errors(ops, hard_times, stops):
    """No request gets an error or loses its connection, but for the cases that the manual lists.

    `hard_times` are the spans in which a shard may be down, or out of a gateway's reach, for seconds.
    `stops` are the spans in which a gateway, named last, may be gone.
    """
    ops = [op for op in ops if op.node.startswith("gateway")]
    writes = defaultdict(list)
    for op in sorted(ops, key=lambda op: op.end):
        if op.token and op.outcome == "ok":
            writes[op.node, op.tag].append(op)
    ends = {key: [op.end for op in done] for key, done in writes.items()}
    for op in ops:
        if op.end - op.start > HOLD_TIME + DOUBT_TIME + 5 and isinstance(op.reply, Failure):
            yield f"gateway: it held a request for longer than its limits: {op}"
        if op.outcome != "unknown" and not isinstance(op.reply, Failure):
            continue
        # An idle client learns only with its next request that its connection went with the gateway.
        since = op.start if op.reply else min(op.start, op.node.linked)
        if any(a < op.end and since < b and op.node.endswith(gateway) for a, b, gateway in stops):
            continue
        if not any(a < op.end and op.start < b for a, b in hard_times):
            yield f"gateway: an error in a fault that the shard survives: {op}"
        elif op.reply is None:
            yield f"gateway: no reply: {op}"
        elif op.reply.startswith("INDOUBT") and op.end - op.start < doubt_time(op) - SLACK:
            yield f"gateway: it gave up before its time: {op}"
        elif op.reply.startswith("TRYAGAIN"):
            place = bisect.bisect_left(ends.get((op.node, op.tag), []), op.start)
            served = writes[op.node, op.tag][place - 1].start if place else -math.inf
            if op.end - served < DOWN_TIME - SLACK:
                yield f"gateway: refused only {op.end - served:.2f} s after the slot took a write: {op}"
        elif not op.reply.startswith(("INDOUBT", "OOM", "EXECABORT")):
            yield f"gateway: an error that it should have dealt with: {op}"


def slowest(ops, since):
    """The longest that a gateway's client waited for a request sent after `since`. Blocking pops are left out."""
    recent = itertools.takewhile(lambda op: op.end > since, reversed(ops))
    waits = [op.end - op.start for op in recent if op.node.startswith("gateway") and op.token]
    return max(waits, default=0)
