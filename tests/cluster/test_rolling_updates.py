"""When a node is ready, and when SIGTERM lets it stop."""

import signal
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from harness import wait_until
from harness.network import drop_packets, private_network
from one_machine import restart_together


def readiness(node):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{node.port}/ready", timeout=10) as response:
            return response.read().decode().strip()
    except urllib.error.HTTPError as error:
        return error.read().decode().strip()


def problems(cluster):
    return " ".join(problem["text"] for problem in cluster.status()["problems"])


def test_a_rolling_update_with_emptied_folders_loses_nothing(make_cluster, load):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "first", "kept") == "OK"
    traffic = load(cluster, timeout=20)
    for node in cluster.copies():
        assert node.terminate() == 0
        node.wipe()
        node.start()
        wait_until(lambda node=node: readiness(node) == "ready", "the new node to be ready")
        assert node in cluster.copies() and len(cluster.copies()) == 3
    assert traffic.finish()["errors_by_cause"] == {}
    assert cluster.call("GET", "first") == "kept"


@pytest.mark.parametrize("racks", [2, 4], ids=["copies-share-racks", "copies-apart"])
def test_a_whole_rack_restarts_at_once_with_no_error_and_no_full_copy(make_cluster, load, racks, rate):
    cluster = make_cluster(shards=4, racks=racks)
    traffic = load(cluster, timeout=20, rate=rate)
    paced = load(cluster, timeout=20, rate=100, keys=500)  # Its connections are often idle when a node stops.
    before = [node.log().count("taking a full copy") for node in cluster.nodes]
    for rack in sorted({node.rack for node in cluster.nodes}):
        restart_together(cluster, cluster.rack(rack))
    assert traffic.finish()["errors_by_cause"] == paced.finish()["errors_by_cause"] == {}
    assert [node.log().count("taking a full copy") for node in cluster.nodes] == before
    cluster.wait_identical()


def test_a_node_is_not_ready_until_its_peers_reach_its_announced_address(make_cluster):
    with private_network():
        cluster = make_cluster(shards=1)
        drop_packets("ip daddr 127.0.0.9")
        port = cluster.take_port()
        forward = f"ip daddr 127.0.0.9 udp dport {port + 10000} dnat to 127.0.0.1"
        spare = cluster.add_node(start=False, announce="127.0.0.9")
        spare.port = port
        spare.start()
        wait_until(lambda: "has not reached this node at 127.0.0.9" in readiness(spare), "it to say why")
        for _ in range(20):
            assert readiness(spare) != "ready"
            time.sleep(0.05)
        table = f"table ip way {{ chain out {{ type nat hook output priority -100; {forward}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        wait_until(lambda: readiness(spare) == "ready", "it to be reached")


def test_a_needed_node_serves_through_sigterm_until_it_can_be_spared(make_cluster):
    cluster = make_cluster(shards=1, leave_timeout="200ms")
    needed, other, lost = cluster.copies()
    lost.kill()
    wait_until(lambda: lost not in cluster.copies())
    assert readiness(needed) == readiness(other) == "ready"

    needed.signal(signal.SIGTERM)
    wait_until(lambda: "shard 0 cannot do without it" in problems(cluster), "it to say so")
    needed.wait_logged("SIGINT stops it at once")
    assert readiness(needed) == "stopping"
    needed.signal(signal.SIGTERM)
    with pytest.raises(subprocess.TimeoutExpired):
        needed.wait_down(3)
    assert cluster.call("SET", "k", 1, timeout=5) == "OK"

    lost.start()
    assert needed.wait_down() == 0
    assert cluster.call("INCR", "k", timeout=5) == 2


def test_a_stopping_node_still_redirects_a_client_that_is_slow_to_move(make_cluster):
    primary = make_cluster(shards=1).primary()
    with primary.connect() as client:
        client.send(("BLPOP", "none", 0), ("SET", "k", 1))  # So the SET meets the hand-over.
        wait_until(lambda: primary.info()["blocked_clients"] == "1", "the pop to block")
        primary.signal(signal.SIGTERM)
        assert client.read().code in ("MOVED", "TRYAGAIN")
        reply = client.read()
        while reply.code == "TRYAGAIN":
            reply = client.call("SET", "k", 1)
        assert reply.code == "MOVED"
        time.sleep(0.5)  # The client looks up the heir's name.
        assert client.call("SET", "other", 1).code == "MOVED"
    assert primary.wait_down() == 0


def test_sigint_stops_a_needed_node(make_cluster):
    cluster = make_cluster(shards=1)
    _, needed, first = cluster.copies()
    assert first.terminate() == 0
    needed.signal(signal.SIGTERM)
    wait_until(lambda: "cannot do without it" in needed.log())
    needed.signal(signal.SIGINT)
    assert needed.wait_down(5) == 0


@pytest.mark.parametrize(
    ("shards", "replicas", "gap"), [(1, 0, 0), (3, 0, 0.3), (1, 2, 1), (3, 2, 0), (3, 2, 0.3)]
)
def test_sigterm_to_every_node_stops_the_cluster_quickly(make_cluster, shards, replicas, gap):
    cluster = make_cluster(shards=shards, replicas=replicas, leave_timeout="60s")
    assert cluster.call("SET", "k", 1) == "OK"
    for node in cluster.nodes:
        time.sleep(gap)
        node.signal(signal.SIGTERM)
    assert all(node.wait_down(8) == 0 for node in cluster.nodes)
    cluster.start()
    assert cluster.call("INCR", "k") == 2


def test_with_no_replicas_two_stopping_nodes_take_turns_at_the_only_spare(make_cluster):
    cluster = make_cluster(replicas=0, spares=1)
    keys = [cluster.key(shard) for shard in range(3)]
    assert [cluster.call("SET", key, "kept") for key in keys] == ["OK"] * 3
    stopping = [cluster.primary(0), cluster.primary(1)]
    for node in stopping:
        node.signal(signal.SIGTERM)
    while stopping:
        node = wait_until(
            lambda: next((node for node in stopping if not node.running), None), "a node to exit"
        )
        stopping.remove(node)
        node.wipe()
        node.start()
    assert [cluster.call("GET", key) for key in keys] == ["kept"] * 3


def test_an_only_copy_goes_on_waiting_while_its_spare_is_replaced(make_cluster):
    cluster = make_cluster(replicas=0, spares=1)
    key, only = cluster.key(0), cluster.primary(0)
    (spare,) = set(cluster.nodes) - {cluster.primary(shard) for shard in range(3)}
    assert cluster.call("SET", key, "kept") == "OK"
    spare.kill()
    only.signal(signal.SIGTERM)
    wait_until(lambda: "cannot do without it" in only.log(), "the node to say that it is needed")
    wait_until(lambda: cluster.primary(1).admin("FORGET", node=spare.id), "the spare to be forgotten")
    with pytest.raises(subprocess.TimeoutExpired):
        only.wait_down(1.5)
    spare.wipe()
    spare.start()
    assert only.wait_down() == 0 and cluster.call("GET", key) == "kept"


def test_an_only_copy_waits_though_its_spare_has_just_been_forgotten(make_cluster):
    cluster = make_cluster(replicas=0, spares=1)
    key, only = cluster.key(0), cluster.primary(0)
    (spare,) = set(cluster.nodes) - {cluster.primary(shard) for shard in range(3)}
    assert cluster.call("SET", key, "kept") == "OK"
    spare.kill()
    wait_until(lambda: "fail" in only.call("CLUSTER", "NODES").replace("fail?", ""), "the news")
    wait_until(lambda: only.admin("FORGET", node=spare.id), "the spare to be forgotten")
    only.signal(signal.SIGTERM)
    wait_until(lambda: "cannot do without it" in only.log(), "the node to say that it is needed", 10)
    spare.wipe()
    spare.start()
    assert only.wait_down() == 0 and cluster.call("GET", key) == "kept"


def test_wait_returns_only_once_any_rack_may_be_lost_again(make_cluster):
    cluster = make_cluster(shards=3, racks=3)
    for rack in sorted({node.rack for node in cluster.nodes}) * 2:
        restart_together(cluster, cluster.rack(rack))
        spots = cluster.rack(rack)[-1].admin("STATUS")["weak_spots"]
        assert not [spot for spot in spots if spot["holds_majority"]]
