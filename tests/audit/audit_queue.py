"""A list that producers fill and blocked consumers empty. Each job must come out once, and in its turn."""

import math
from collections import Counter

from audit_judge import inversions


def check_queue(history, left):
    """A push has a token. A pop has none, and its reply is the job that it took, or None after its timeout."""
    pushes = {op.token: op for op in history if op.token}
    pops = [op for op in history if not op.token]
    taken = {op.reply: op for op in pops if op.outcome == "ok" and op.reply}
    counts = Counter([op.reply for op in pops if op.outcome == "ok" and op.reply] + left)
    for token, count in counts.items():
        if token not in pushes or pushes[token].outcome == "refused":
            yield f"refused: a job that was never pushed came out: {pushes.get(token, token)}"
        elif count > 1:
            yield f"twice: the job of {pushes[token]} came out {count} times"
    missing = [op for op in pushes.values() if op.outcome == "ok" and op.token not in counts]
    if len(missing) > (unknown := sum(op.outcome == "unknown" for op in pops)):
        yield f"lost: {len(missing)} jobs are gone, and only {unknown} pops went unanswered: {missing[:3]}"

    # The jobs in the order of their pushes' ends, each with the earliest time at which it can have left.
    stays = sorted(
        (op.end, taken[op.token].start if op.token in taken else math.inf, op.token)
        for op in pushes.values()
        if op.outcome == "ok" and op.token in counts
    )
    later = [(pushes[token].start, op) for token, op in taken.items() if token in pushes]
    later += [(op.start, op) for op in pops if op.outcome == "ok" and not op.reply]
    longest, done = (-math.inf, None), 0
    for since, op in sorted(later, key=lambda pair: pair[0]):
        while done < len(stays) and stays[done][0] < since:
            longest, done = max(longest, stays[done][1:]), done + 1
        if longest[0] > op.end:
            yield f"overtaken: the job of {pushes[longest[1]]} was waiting all through {op}"
    in_line = [(pushes[token], place) for place, token in enumerate(left) if token in pushes]
    yield from (f"overtaken: {b} is ahead of {a}" for a, b in inversions(in_line))
