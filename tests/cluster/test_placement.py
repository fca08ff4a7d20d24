"""Planned work and repair must leave a cluster that still survives the loss of any rack."""

import collections
import concurrent.futures
import random

import pytest
from harness import quorate, wait_until


def well_placed(cluster):
    """Each shard has a copy in each of the three racks, and no rack holds half of the seats or primaries."""
    status = cluster.status()
    racks = lambda ids: collections.Counter(cluster.node(id).rack for id in ids)  # noqa: E731
    leaders = [status["roll"]["seats"], [shard["primary"] for shard in status["shards"]]]
    spread = all(2 * max(racks(ids).values()) < len(ids) for ids in leaders)
    return spread and all(
        len(racks(shard["in_sync"])) == len(shard["in_sync"]) == 3 for shard in status["shards"]
    )


def write_everywhere(cluster):
    assert all(cluster.call("SET", cluster.key(shard), "written") == "OK" for shard in range(3))


def test_a_rolling_restart_costs_no_errors_and_primaries_spread_again(cluster, load):
    traffic = load(cluster, timeout=20)
    for node in sorted(cluster.nodes, key=lambda node: node.rack):
        assert node.terminate() == 0
        node.start()
        cluster.wait_healthy()
    wait_until(lambda: well_placed(cluster), "primaries to be spread again")
    assert traffic.finish()["errors_by_cause"] == {}

    cluster.wait_healthy()
    for node in cluster.rack(cluster.primary(0).rack):
        node.pause()
    write_everywhere(cluster)


def test_sigterm_hands_over_and_leaves_the_in_sync_set_and_the_roll(cluster, load):
    traffic = load(cluster, timeout=20)
    old = cluster.primary(0)
    assert old.terminate() == 0
    wait_until(lambda: old not in cluster.copies(0) and old.id not in cluster.status()["roll"]["seats"])
    told = " ".join(event["text"] for node in cluster.awake() for event in node.admin("EVENTS"))
    assert f"({old.address}) handed over" in told and "in-sync set: it is stopping" in told
    assert traffic.finish()["errors_by_cause"] == {}


def test_a_hand_over_asked_for_twice_happens_once(make_cluster, load):
    cluster = make_cluster(shards=1)
    traffic = load(cluster, rate=0, connections=8, pipeline=4, timeout=20)
    old, heir, _ = cluster.copies()
    with old.connect() as connection:
        connection.pipeline(
            ("SET", f"brief:{number}", "", "PX", 1 + number // 10) for number in range(20_000)
        )

    with concurrent.futures.ThreadPoolExecutor() as pool:
        assert "OK" in list(pool.map(lambda _: heir.call("CLUSTER", "FAILOVER"), range(2)))
    assert cluster.wait_for_heir(0, old) is heir
    assert traffic.finish()["errors_by_cause"] == {}
    kinds = [event["kind"] for node in cluster.nodes for event in node.admin("EVENTS")]
    assert kinds.count("take-over") == 1 and "fail" not in kinds
    assert set(cluster.copies()) == set(cluster.nodes)


@pytest.mark.slow
def test_churn_keeps_copies_in_distinct_racks(make_cluster, load):
    cluster = make_cluster(spares=3)
    traffic = load(cluster)
    for rack in ("rack-1", "rack-2", "rack-3"):
        copies = [node for shard in range(3) for node in cluster.copies(shard) if node.rack == rack]
        victim = random.choice(copies)
        victim.kill()
        cluster.wait_healthy()
        victim.restart(empty=True)
    wait_until(lambda: well_placed(cluster), "copies in distinct racks")

    for rack in ("rack-1", "rack-2", "rack-3"):
        cluster.wait_healthy()
        cluster.kill(cluster.rack(rack))
        write_everywhere(cluster)
        cluster.start(cluster.rack(rack))
        wait_until(lambda: well_placed(cluster), "copies in distinct racks")
    traffic.finish()


def test_status_says_when_copies_must_share_a_rack(make_cluster):
    cluster = make_cluster(shards=2, racks=2)
    assert "placement" in {problem["kind"] for problem in cluster.status()["problems"]}
    assert "rack" in quorate("status", cluster.address).stdout.partition("What is wrong")[2]
