"""A short run of the audit, and proof that it notices each kind of broken promise."""

import itertools
import random

from audit_faults import Faults
from audit_forgeries import forgeries
from audit_judge import check_register, judge
from audit_load import Op
from audit_nodes import Nodes, tool
from audit_rounds import Rounds


def test_promises_hold_and_broken_ones_are_noticed(folder, ports):
    port = ports.take(16)
    with Nodes(folder / "audit", port + 4, 3, 3, ["compact-after=1mb"]) as nodes:
        rounds = Rounds(nodes.addresses, folder, port, tags=4, pause=0.02, ballast=200)
        load = rounds.begin()
        tool("backup", nodes.addresses[0], folder / "backup")
        faults = Faults(nodes, load, random.Random(1))
        for episode in ["kill", "pause", "old_folder", "empty_folder", "cold_start", "terminate", "reshard"]:
            faults.play(episode)
        rounds.end()
        assert not rounds.findings[:10]

        final, tag = load.read_back(), load.tags[0]
        for due, found in forgeries(load.ops, final):
            assert any(finding.startswith(due) for finding in found), due
        op, request, _ = next(once for once in load.onces if once[2])
        load.onces = [(op, request, "forged"), (op, ("ONCE", request[1] + "absent"), None)]
        assert [finding[:12] for finding in load.check_onces(final)] == ["once: the to", "once: a late"]
        load.sequences[tag].replies[min(load.sequences[tag].replies)][0] = "forged"
        assert [finding[:5] for finding in rounds.judge(final, {})] == ["wrong"]

        # A real loss: the cluster goes back to the backup.
        tool("restore", nodes.addresses[0], folder / "backup", "--replace", "--yes")
        assert any(finding.startswith("lost") for finding in judge(load.ops, load.read_back()))


def some_order_explains(ops, last):
    for order in itertools.permutations(ops):
        value, possible = None, all(b.end > a.start for a, b in itertools.combinations(order, 2))
        for op in order:
            possible &= bool(op.token) or op.reply == value
            value = op.token or value
        if possible and value == last:
            return True
    return False


def test_the_register_check_agrees_with_exhaustive_search():
    rng, verdicts = random.Random(1), set()
    for _ in range(1000):
        ops = [
            Op("t", "blob", token, start := rng.random(), start + rng.random() / 2, "ok")
            for token in ["a", "b", None, None, None]
        ]
        for op in ops:
            op.reply = rng.choice(["a", "a", "b", "b", None])
        last = rng.choice("ab")
        verdicts.add((some_order_explains(ops, last), not list(check_register(ops, last, None))))
    assert verdicts == {(True, True), (False, False)}
