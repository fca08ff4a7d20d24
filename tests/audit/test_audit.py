"""A short run of the audit, and proof that it notices each kind of broken promise."""

import copy
import random

from audit import conclude
from audit_faults import Faults, Nodes, tool
from audit_judge import judge
from audit_load import Load


def answered(ops, kind, write):
    return [op for op in ops if op.kind == kind and op.outcome == "ok" and bool(op.token) == write]


def forgeries(ops, final):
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
        ("expiry", "lease", True, lambda op, tokens: setattr(op, "reply", "x")),
    ]:
        history, contents = [copy.copy(op) for op in ops if op.kind == kind], copy.deepcopy(final)
        op = answered(history, kind, write)[-1]
        spoil(op, contents.get((op.tag, kind)))
        yield due, judge(history, contents)


def test_promises_hold_and_broken_ones_are_noticed(folder, ports):
    with Nodes(folder / "audit", ports.take(12), 3, 3, ["compact-after=1mb"]) as nodes:
        load = Load(nodes.addresses, tags=4, pause=0.02, ballast=200)
        load.start()
        tool("backup", nodes.addresses[0], folder / "backup")
        faults = Faults(nodes, load, random.Random(1))
        for episode in ["kill", "pause", "old_folder", "empty_folder", "cold_start", "terminate", "reshard"]:
            faults.play(episode)
        final, findings = conclude(load, folder)
        assert not findings[:10]

        for due, found in forgeries(load.ops, final):
            assert any(finding.startswith(due) for finding in found), due

        # A real loss: the cluster goes back to the backup.
        tool("restore", nodes.addresses[0], folder / "backup", "--replace", "--yes")
        assert any(finding.startswith("lost") for finding in judge(load.ops, load.read_back()))
