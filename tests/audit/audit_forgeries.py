"""Plants faults in a real record, to show that the judge notices them."""

import copy

from audit_judge import judge


def answered(ops, kind, write):
    return [op for op in ops if op.kind == kind and op.outcome == "ok" and bool(op.token) == write]


def forgeries(ops, final, **options):
    """Yields the kind of finding that is due, after spoiling a fresh copy of the record."""
    for due, kind, write, spoil in [
        ("lost", "set", True, lambda op, tokens: tokens.remove(op.token)),
        ("twice", "stream", True, lambda op, tokens: tokens.append(op.token)),
        ("invented", "hash", True, lambda op, tokens: tokens.append("x")),
        ("refused", "zset", True, lambda op, tokens: setattr(op, "outcome", "refused")),
        ("misplaced", "list", True, lambda op, tokens: setattr(op, "size", op.size + 1)),
        ("stale", "string", False, lambda op, tokens: setattr(op, "size", 0)),
        ("stale", "geo", False, lambda op, tokens: setattr(op, "size", 0)),
        ("dirty", "list", False, lambda op, tokens: setattr(op, "size", len(tokens) + 1)),
        ("wrong", "mixed", False, lambda op, tokens: setattr(op, "reply", op.reply[::-1] + [0])),
        ("fence", "mixed", False, lambda op, tokens: setattr(op, "fence", [op.fence[0], 0])),
        ("stale", "blob", False, lambda op, tokens: setattr(op, "reply", None)),
        ("dirty", "blob", False, lambda op, tokens: setattr(op, "reply", "garbled")),
        ("expiry", "lease", True, lambda op, tokens: setattr(op, "reply", "x")),
    ]:
        history, contents = [copy.copy(op) for op in ops if op.kind == kind], copy.deepcopy(final)
        op = [op for op in answered(history, kind, write) if op.fence or kind != "mixed"][-1]
        spoil(op, contents.get((op.tag, kind)))
        yield due, judge(history, contents, **options)
