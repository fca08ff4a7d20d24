"""The cluster returns to full strength with no operator."""

import time

import pytest
from harness import wait_until


def test_a_replica_is_borrowed_and_then_made_good(make_cluster, load):
    cluster = make_cluster(shards=3)
    traffic = load(cluster, timeout=30)
    lenders = [*cluster.replicas(1), *cluster.replicas(2)]
    dead = cluster.replicas(0)
    cluster.kill(dead)
    wait_until(lambda: set(cluster.replicas(0)) & set(lenders), "a borrowed replica")
    assert cluster.call("SET", cluster.key(0), "written") == "OK"
    assert sorted(len(cluster.copies(shard)) for shard in range(3)) == [2, 2, 3]

    for node in dead:
        cluster.add_node(node.rack)
    cluster.wait_healthy()
    traffic.finish()
    cluster.wait_identical()


def test_a_new_node_at_a_dead_ones_address_replaces_it(make_cluster):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "key", "kept") == "OK"
    node = cluster.primary()
    old_id = node.id
    node.restart(empty=True)
    assert node.id != old_id
    wait_until(lambda: all(old_id not in each.call("CLUSTER", "NODES") for each in cluster.nodes), "removal")
    cluster.wait_healthy()
    assert cluster.status()["problems"] == [] and node in cluster.copies()
    assert cluster.call("GET", "key") == "kept"


def test_synced_copies_go_on_once_a_new_node_has_the_thirds_address(make_cluster):
    cluster = make_cluster(shards=3)
    assert cluster.call("SET", cluster.key(0), "kept") == "OK"
    copies, other = cluster.copies(0), cluster.primary(1)
    for node in copies:
        node.pause()
    cluster.kill(copies)
    for node in copies:
        node.drop_shared_memory()
    new = copies[2]
    new.restart(empty=True)

    def is_failed():
        return {node["id"]: node["failed"] for node in other.admin("STATUS")["nodes"]}.get(new.id)

    wait_until(lambda: is_failed() is False, "the new node to join")
    new.pause()
    wait_until(is_failed, "the new node to be FAIL", timeout=60)
    new.resume()
    cluster.start(copies[:2])
    cluster.wait_healthy()
    assert cluster.call("GET", cluster.key(0)) == "kept"


@pytest.mark.slow
@pytest.mark.parametrize("settings", [{}, {"slow_margin": "10s"}], ids=["default", "joins-while-slow"])
def test_a_host_that_returns_empty_takes_its_full_copies_in_turns(make_cluster, load, settings):
    """By default it takes them all while it is slow, but need not be let in until it keeps pace."""
    cluster = make_cluster(shards=5, **settings)
    traffic = load(cluster, workload="set", value_size=1000, keys=200_000, rate=500, timeout=30)
    host = cluster.rack("rack-3")
    cluster.kill(host)
    traffic.wait_served()
    for node in host:
        node.wipe()
    cluster.start(host)
    at_once = []

    def caught_up():
        """The host gets little time, so that copies which were let in together would overlap."""
        for node in host:
            node.pause()
        time.sleep(0.08)
        for node in host:
            node.resume()
        at_once.append(sum(node.info("replication").get("master_sync_in_progress") == "1" for node in host))
        in_sync = {id for shard in cluster.status()["shards"] for id in shard["in_sync"]}
        return all(node.id in in_sync or (not settings and has_its_copy(node)) for node in host)

    def has_its_copy(node):
        info = node.info()
        return info.get("master_sync_in_progress") == "0" and int(info["used_memory"]) > 20_000_000

    wait_until(caught_up, timeout=120)
    # The limit is two, but one copy may end and the next begin while the nodes are being asked.
    assert 0 < max(at_once) <= 3
    cluster.wait_healthy()
    traffic.finish()


def test_a_lost_roll_refuses_a_cold_start_and_points_to_recover(make_cluster):
    cluster = make_cluster(shards=3)
    keys = [cluster.key(shard) for shard in range(3)]
    assert all(cluster.call("SET", key, "kept") == "OK" for key in keys)
    seats = [cluster.node(id) for id in cluster.status()["roll"]["seats"]]
    for node in cluster.nodes:
        node.pause()
    cluster.kill()
    for node in seats[:2]:
        node.wipe()
    cluster.start()

    wait_until(lambda: "quorate recover" in cluster.run("status", seats[2].address, check=False).stdout)
    assert {node.call("GET", keys[0]).code for node in cluster.nodes} <= {"TRYAGAIN", "MOVED", "CLUSTERDOWN"}
    wait_until(
        lambda: (
            cluster.run("recover", seats[2].address, "--yes", *cluster.gone(), check=False).returncode == 0
        )
    )
    assert [cluster.call("GET", key) for key in keys] == ["kept"] * 3
    cluster.wait_healthy()
