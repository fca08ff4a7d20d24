"""Checks a record against docs/promises.md. Each finding begins with its kind."""

import bisect
import math
import operator
from collections import Counter, defaultdict

from audit_load import LEASE_MS, QUEUES, Op
from audit_model import READ_ALL, Mixed

ORDERED = ("string", "list", "stream", "mixed")
FIRST = operator.itemgetter(0)


def judge(ops, final, cut=None, clock_error=0.05, eras=((-math.inf, 0),)):
    """With `cut`, the final contents are a backup or a recovered copy: a prefix of what happened.

    It must then hold the writes for which cut(op) is true.
    """
    findings = [f"odd: {op}" for op in ops if op.outcome == "odd"]
    objects = defaultdict(list)
    for op in ops:
        objects[op.tag, op.kind].append(op)
    for (tag, kind), history in objects.items():
        if kind in QUEUES:  # audit_queue.py judges those.
            continue
        if kind == "lease":
            findings += check_eras(history, eras, clock_error)
            continue
        if kind == "blob":
            findings += check_register(history, final[tag, kind], cut)
            continue
        tokens = final[tag, kind]
        findings += check_contents(history, tokens, cut)
        if kind in ORDERED:
            findings += check_order(history, tokens, cut)
            findings += check_turns(history, tokens)
        elif not cut:
            findings += check_sizes(history, set(tokens))
        if kind == "mixed":
            findings += check_replies(history, tokens, final[tag, "state"])
            findings += check_fences(history)
    return findings


def check_contents(history, tokens, cut):
    counts, writes = Counter(tokens), {op.token: op for op in history if op.token}
    yield from (f"invented: {token} in {history[0].tag}" for token in counts if token not in writes)
    for token, op in writes.items():
        if counts[token] > 1:
            yield f"twice: {op}"
        if counts[token] and op.outcome == "refused":
            yield f"refused: but applied: {op}"
        if not counts[token] and op.outcome == "ok" and (not cut or cut(op)):
            yield f"lost: {op}"


def inversions(ranked):
    """Pairs of (op, rank) where one ended before the other began, yet has the higher rank."""
    ended = sorted((pair for pair in ranked if pair[0].outcome == "ok"), key=lambda pair: pair[0].end)
    highest, done = (None, -math.inf), 0
    for op, rank in sorted(ranked, key=lambda pair: pair[0].start):
        while done < len(ended) and ended[done][0].end < op.start:
            highest = max(highest, ended[done], key=lambda pair: pair[1])
            done += 1
        if rank < highest[1]:
            yield highest[0], op


def check_order(history, tokens, cut):
    places, ranked = {token: place for place, token in enumerate(tokens)}, []
    for op in history:
        if op.token in places:
            ranked.append((op, 2 * places[op.token] + 1))
            if op.size not in (None, places[op.token]):
                yield f"misplaced: it ended at {places[op.token]}: {op}"
        elif op.outcome == "ok" and not op.token:
            ranked.append((op, 2 * op.size))
            if op.size > len(tokens) and not cut:
                yield f"dirty: only {len(tokens)} writes remain: {op}"
        elif op.outcome == "ok" and cut:
            ranked.append((op, 2 * (len(tokens) if op.size is None else op.size) + 1))
    for first, second in inversions(ranked):
        if not cut or second.token in places:
            yield f"stale: {second} came after {first}"


def check_turns(history, tokens):
    """The commands of one pipeline take effect in the order sent."""
    places, last = {token: place for place, token in enumerate(tokens)}, {}
    for op in sorted((op for op in history if op.turn), key=lambda op: op.turn):
        if op.token in places or (not op.token and op.outcome == "ok"):
            rank = 2 * places[op.token] + 1 if op.token else 2 * op.size
            before, highest = last.get(op.turn[:2], (None, 0))
            if rank < highest:
                yield f"order: {op} took effect ahead of {before}"
            last[op.turn[:2]] = op, rank


def check_scan(scan, history, tokens):
    """A scan returns every member that was there throughout, and none that never was."""
    found = set(scan.reply)
    due = {op.token for op in history if op.token and op.outcome == "ok" and op.end < scan.start}
    where = f"a scan of {scan.tag}'s {scan.kind} from {scan.start} to {scan.end} at {scan.node}"
    if missed := due - found:
        yield f"skipped: {where} missed {len(missed)} of {len(due)}, such as {min(missed)}"
    if extra := found - set(tokens):
        yield f"dirty: {where} found {min(extra)}"


def check_sizes(history, tokens):
    starts = sorted(op.start for op in history if op.token in tokens)
    ends = sorted(op.end for op in history if op.token and op.outcome == "ok")
    reads = [op for op in history if not op.token and op.outcome == "ok"]
    for op in reads:
        if op.size < bisect.bisect_left(ends, op.start):
            yield f"stale: {op}"
        if op.size > bisect.bisect_right(starts, op.end):
            yield f"dirty: {op}"
    yield from (f"stale: {b} came after {a}" for a, b in inversions([(op, op.size) for op in reads]))


def check_replies(history, tokens, state):
    """Replays the writes in their final order. Every reply must be the model's at its place."""
    writes, reads, model = {op.token: op for op in history if op.token}, defaultdict(list), Mixed()
    for op in history:
        if not op.token and op.outcome == "ok":
            reads[op.size].append(op)
    for place, token in enumerate([*tokens, None]):
        for op in reads[place] + ([writes[token]] if token in writes else []):
            expected = [model.run(*step) for step in op.steps]
            if op.outcome == "ok" and op.reply != expected:
                yield f"wrong: expected {expected}: {op}"
                return
    if state != [model.run(*step) for step in READ_ALL]:
        yield f"wrong: the final state of {history[0].tag} is not that of its writes"


def check_fences(history):
    fenced, owners = [op for op in history if op.fence], {}
    for op in fenced:
        if owners.setdefault(op.fence[1], op.fence[0]) != op.fence[0]:
            yield f"fence: a second node in one epoch: {op}"
    yield from (f"fence: {b} came after {a}" for a, b in inversions([(op, op.fence[1]) for op in fenced]))


def check_eras(history, eras, clock_error):
    """Each era's lease is timed to within that era's error. A request that outlasted its era is not timed."""
    ends = [since for since, _ in eras[1:]] + [math.inf]
    for era, ((_, error), end) in enumerate(zip(eras, ends)):
        ops = [op for op in history if op.era == era]
        yield from check_leases([op for op in ops if op.end < end], clock_error + error, ops)
        yield from check_lease_order(ops)


def check_lease_order(history):
    """Whatever the clocks do, a holder that has been replaced is never seen again."""
    answered = [op for op in history if op.outcome == "ok"]
    grants = sorted((op for op in answered if op.reply is None), key=lambda op: op.start)
    holders = {op.token: op for op in grants}
    for op in (op for op in answered if op.reply in holders):
        place = bisect.bisect_right(grants, holders[op.reply].end, key=lambda grant: grant.start)
        if place < len(grants) and grants[place].end < op.start:
            yield f"expiry: {op} saw a holder from before {grants[place]}"


def check_leases(timed, clock_error, history):
    """A key with a lifetime goes neither early nor late."""
    life, writes = LEASE_MS / 1000, {op.token: op for op in history}
    answered = [op for op in timed if op.outcome == "ok"]
    grants = sorted((op for op in answered if op.reply is None), key=lambda op: op.start)
    for a, b in zip(grants, grants[1:]):
        if max(a.end, b.end) - a.start < life - clock_error:
            yield f"expiry: two holders: {a} and {b}"
    for op in answered:
        holder = writes.get(op.reply)
        if op.reply is None:
            continue
        if not holder or holder.outcome == "refused" or (holder.outcome == "ok" and holder.reply):
            yield f"expiry: a holder that was never granted: {op}"
        elif holder.outcome == "ok" and op.start > holder.end + life + clock_error:
            yield f"expiry: {op} saw {holder} too late"


def check_register(history, last, cut):
    """With unique values, a register is linearizable unless the times in which two must be current collide."""
    never = Op("", "blob", None, -math.inf, -math.inf, "ok")
    writes = {None: never} | {op.token: op for op in history if op.token and op.outcome != "refused"}
    reads = [op for op in history if not op.token and op.outcome == "ok"]
    if not cut:
        reads.append(Op(history[0].tag, "blob", None, math.inf, math.inf, "ok", reply=last))
    elif last not in writes:
        yield f"invented: {last} in {history[0].tag}"
    elif writes[last].outcome == "ok":
        later = [op for op in writes.values() if op.outcome == "ok" and op.start > writes[last].end]
        yield from (f"lost: {op}" for op in later if cut(op))
    spans = {token: (op.end if op.outcome == "ok" else math.inf, op.start) for token, op in writes.items()}
    for op in reads:
        if op.reply not in writes or op.end < writes[op.reply].start:
            yield f"dirty: {op}"
        else:
            spans[op.reply] = min(spans[op.reply][0], op.end), max(spans[op.reply][1], op.start)
    held = sorted(
        ((since, until, token) for token, (since, until) in spans.items() if since < until), key=FIRST
    )
    for a, b in zip(held, held[1:]):
        if b[0] < a[1]:
            yield f"stale: {writes[a[2]]} was read at {a[1]}, after {writes[b[2]]}"
    for token, (latest, earliest) in spans.items():
        place = bisect.bisect_left(held, earliest, key=FIRST) - 1
        if earliest <= latest and place >= 0 and latest < held[place][1]:
            yield f"stale: {writes[held[place][2]]} was read at {held[place][1]}, after {writes[token]}"


def outages(ops, until=None, least=0.5):
    """Yields the start, length and tag of each time in which a tag took no write."""
    ends = defaultdict(list)
    for op in ops:
        if op.token and op.outcome == "ok":
            ends[op.tag].append(op.end)
    for tag, times in ends.items():
        times = sorted(times) + [until] * bool(until)
        yield from ((a, b - a, tag) for a, b in zip(times, times[1:]) if b - a > least)


def last_sync(ops, tag):
    """When the last WAITAOF that succeeded was sent. It covers its pipeline, and all that was acknowledged by then."""
    return max((op.start for op in ops if op.synced and op.tag == tag), default=-math.inf)
