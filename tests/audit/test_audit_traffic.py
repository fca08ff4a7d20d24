"""A short run through gateways, replicas and subscribers, and proof that each of their judges notices a forgery."""

import dataclasses
import math
import random

from audit_gateway_judge import check_gateway_errors
from audit_gray_faults import check_frozen
from audit_judge import check_scan, check_turns, judge
from audit_load import MAY_BE_A_REPEAT, Op, as_first_send
from audit_messages import Heard, check_messages
from audit_nodes import Nodes, tool, wait_for
from audit_queue import check_queue
from audit_rounds import Rounds
from audit_service_faults import ServiceFaults, check_eviction
from audit_wire import Failure, Label, ask


def kinds(findings):
    return {finding.split(":")[0] for finding in findings}


def op(token, start, end, outcome="ok", **fields):
    return Op("t", "list", token, start, end, outcome, **fields)


def test_promises_hold_through_gateways_and_replicas(folder, ports):
    port = ports.take(18)
    with Nodes(folder / "audit", port + 4, 3, 3, ["notify-keyspace-events=K$x"], gateways=2) as nodes:
        options = {"gateways": nodes.gateways, "tags": 3, "pause": 0.03, "ballast": 200}
        rounds = Rounds(nodes.addresses, folder, port, **options)
        load = rounds.begin()
        faults = ServiceFaults(nodes, load, random.Random(1))
        for episode in [
            "kill",
            "pause_rack",
            "stop_gateway_in_failover",
            "cold_start",
            "reshard",
            "eviction",
        ]:
            faults.play(episode)
        rounds.take_backup(nodes.addresses[0])
        due = {"message", "smessage", "set", "expired"}
        wait_for(lambda: {message.what for message in load.listeners.heard} == due, "messages", 60)
        rounds.end()
        assert not rounds.findings[:10]
        assert all(rounds.totals[name] for name in ["gateway ok", "replica ok", "jobs", "scans", "restores"])

        # Planted in the real run: a stale answer at a replica, a write that ran twice, and a restore that left wrong contents.
        final = load.read_back()
        read = next(
            o for o in reversed(load.ops) if o.node.startswith("replica") and o.kind == "list" and o.size
        )
        history = [dataclasses.replace(o, size=0) if o is read else o for o in load.ops if o.tag == read.tag]
        assert "stale" in kinds(judge(history, final))
        key = f"{{{read.tag}}}list"
        ask(nodes.gateways[0], "RPUSH", key, final[read.tag, "list"][0])
        rounds.save_record(load.read_back(), [], [])
        later = Rounds([], folder, port)
        later.judge_saved(folder / "record-1.pickle.gz")
        assert "twice" in kinds(later.findings)
        tool("backup", nodes.addresses[0], folder / "backup")
        assert kinds(rounds.restore_one_shard(folder / "backup", final, dict(final))) == {"restore"}
        # Its subscribers have gone, as if the gateway had forgotten them.
        load.tags = load.tags[:1]
        assert kinds(load.check_subscribers(seconds=0)) == {"deaf"}
        assert kinds(load.check_key_scan([])) == {"skipped"}


def test_a_gateway_may_give_only_the_errors_that_the_manual_lists():
    def verdict(reply, took, hard_times=(), stops=(), linked=math.inf, holds_up_others=False):
        outcome = "refused" if reply and Failure(reply).refused else "unknown"
        failed = op("b", 1, 1 + took, outcome, node=Label("gateway g"), reply=reply and Failure(reply))
        failed.node.linked, failed.holds_up_others = linked, holds_up_others
        return kinds(
            check_gateway_errors([op("a", 0.9, 0.95, node=Label("gateway g")), failed], hard_times, stops)
        )

    always = [(0, math.inf)]
    assert not verdict("TRYAGAIN", 2, always) and not verdict("INDOUBT", 30, always)
    assert not verdict(None, 1, stops=[(1.5, 3, "g")])
    assert verdict("TRYAGAIN", 10) and verdict("TRYAGAIN", 1, always) and verdict("INDOUBT", 20, always)
    # The short wait needs both a shard that is down, and other shards' replies behind the write.
    down = "INDOUBT shard 2 is down"
    assert not verdict(down, 2, always, holds_up_others=True) and verdict(down, 2, always)
    assert verdict(down, 1, always, holds_up_others=True) and verdict(
        "INDOUBT", 2, always, holds_up_others=True
    )
    restart = [(0.2, 0.5, "g")]
    assert not verdict(None, 1, stops=restart, linked=0) and verdict(None, 1, stops=restart, linked=0.6)
    assert verdict("TRYAGAIN", 10, stops=restart, linked=0)
    assert verdict("TRYAGAIN", 50, always)
    assert verdict("MOVED 1 a:1", 5, always) and verdict(None, 1, always, [(1.5, 3, "h")])


def test_only_the_refusal_of_a_first_once_is_taken_out_of_its_doubt():
    refused = as_first_send(Failure(f"{MAY_BE_A_REPEAT}TRYAGAIN shard 2 is down"))
    assert refused == "TRYAGAIN shard 2 is down" and refused.refused
    for reply in f"{MAY_BE_A_REPEAT}STANDBY", "INDOUBT The command may or may not have run. TRYAGAIN":
        assert as_first_send(Failure(reply)) == reply


def test_a_pipeline_out_of_order_is_noticed():
    a, b = op("a", 0, 1, turn=(0, 0, 0)), op("b", 0, 1, "unknown", turn=(0, 0, 2))
    assert not kinds(check_turns([a, op(None, 0, 1, size=1, turn=(0, 0, 1)), b], ["a", "b"]))
    assert kinds(check_turns([a, b], ["b", "a"])) == {"order"}
    assert kinds(check_turns([a, op(None, 0, 1, size=0, turn=(0, 0, 1))], ["a"])) == {"order"}
    assert kinds(check_turns([op(None, 0, 1, size=1, turn=(0, 0, 1)), b], ["b"])) == {"order"}


def test_a_job_that_is_lost_repeated_or_passed_over_is_noticed():
    pushes, first = [op("a", 0, 1), op("b", 2, 3)], op(None, 4, 5, reply="a")
    assert not kinds(check_queue([*pushes, first], ["b"]))
    assert not kinds(check_queue([*pushes, op(None, 4, 5, "unknown")], ["b"]))
    assert kinds(check_queue(pushes, ["b"])) == {"lost"}
    assert kinds(check_queue([*pushes, first], ["a", "b"])) == {"twice"}
    assert kinds(check_queue([*pushes, op(None, 4, 5, reply="b")], ["a"])) == {"overtaken"}
    assert kinds(check_queue([*pushes, op(None, 4, 5)], ["a", "b"])) == {"overtaken"}
    assert kinds(check_queue(pushes, ["b", "a"])) == {"overtaken"}
    assert kinds(check_queue([op("a", 0, 1, "refused"), first], [])) == {"refused"}


def test_a_message_that_is_false_early_repeated_or_out_of_turn_is_noticed():
    writes = [op("a", 0, 9, "unknown"), op("b", 0, 9, "unknown")]
    a, b = Heard(1, "n", True, "set", "a"), Heard(2, "n", True, "set", "b")
    assert not kinds(check_messages([a, b], writes, ["a", "b"]))
    assert kinds(check_messages([a, b], writes, ["a"])) == {"rumour"}
    assert kinds(check_messages([b, a], writes, ["a", "b"])) == {"shuffled"}
    assert kinds(check_messages([a, a._replace(listener="m")], writes, ["a"])) == {"echo"}
    assert kinds(check_messages([a], [*writes, op(None, 3, 4, size=0)], ["a"])) == {"early"}


def test_a_scan_that_skips_or_invents_is_noticed():
    writes = [op("a", 0, 1), op("b", 3, 4)]
    for found, due in [("a", set()), ("b", {"skipped"}), ("ac", {"dirty"})]:
        assert kinds(check_scan(op(None, 2, 5, reply=list(found)), writes, ["a", "b"])) == due


def test_a_wrong_eviction_and_an_unsynced_reply_are_noticed():
    before = {"a": 0, "b": 1}
    assert not kinds(check_eviction({"c": 1}, before, before))
    assert kinds(check_eviction({"c": 0}, before, {"a": 1, "b": 0})) == {"evicted", "revived", "lost"}
    assert not kinds(check_frozen(1, None, None))
    assert kinds(check_frozen(None, None, None)) == {"waited"}
    assert kinds(check_frozen(1, "OK", None)) == kinds(check_frozen(1, None, 1)) == {"unsynced"}
