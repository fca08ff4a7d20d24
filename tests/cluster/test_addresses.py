"""Nodes go by their ids, and clusters by theirs."""

import re
import shutil

import pytest
from harness import wait_until


def test_nodes_find_each_other_on_new_addresses(cluster):
    assert all(cluster.call("SET", cluster.key(shard), "written") == "OK" for shard in range(3))
    ids = [node.id for node in cluster.nodes]

    def move(nodes):
        cluster.kill(nodes)
        for node in nodes:
            node.port = cluster.take_port()
        cluster.start(nodes)
        cluster.wait_healthy()
        assert [node.id for node in cluster.nodes] == ids
        addresses = {node.id: node.address for node in cluster.nodes}
        for node in cluster.nodes:
            wait_until(lambda: {n["id"]: n["address"] for n in node.admin("STATUS")["nodes"]} == addresses)  # noqa: B023
        for shard in range(3):
            redirect = cluster.replicas(shard)[0].call("GET", cluster.key(shard))
            assert redirect.code == "MOVED" and redirect.split()[2] in addresses.values()
            assert cluster.call("GET", cluster.key(shard)) == "written"

    move([cluster.primary(0)])
    move(cluster.nodes)


def test_nodes_that_swap_addresses_keep_their_data(cluster):
    keys = [cluster.key(shard) for shard in range(3)]
    assert all(cluster.call("SET", key, key) == "OK" for key in keys)
    cluster.kill()
    ports = [node.port for node in cluster.nodes]
    for node, port in zip(cluster.nodes, ports[4:] + ports[:4]):
        node.port = port
    cluster.start()
    cluster.wait_healthy()
    assert [cluster.call("GET", key) for key in keys] == keys
    assert {node["id"] for node in cluster.status()["nodes"]} == {node.id for node in cluster.nodes}


def test_a_node_of_another_cluster_is_refused(make_cluster):
    ours, theirs = make_cluster(shards=1), make_cluster(shards=1)
    assert ours.call("SET", "key", "ours") == theirs.call("SET", "key", "theirs") == "OK"
    gone, stranger = ours.replicas()[0], theirs.replicas()[0]
    gone.kill()
    stranger.kill()
    stranger.port = gone.port
    stranger.settings["join"] = ours.primary().address
    stranger.start()

    theirs.wait_healthy()
    refused = lambda node: any(event["kind"] == "refused" for event in node.admin("EVENTS"))  # noqa: E731
    wait_until(lambda: any(map(refused, [stranger, *ours.awake()])), "a refusal")
    assert stranger.id not in {node["id"] for node in ours.status()["nodes"]}
    assert (ours.call("GET", "key"), theirs.call("GET", "key")) == ("ours", "theirs")
    theirs.wait_identical()


def test_one_seed_name_may_stand_for_many_machines(make_cluster, folder, with_mount):
    """As a service's name does under an orchestrator. The first of its addresses has no node."""
    (folder / "hosts").write_text("".join(f"127.0.0.{number} seeds\n" for number in range(8, 12)))
    cluster = make_cluster(shards=1, start=False, env={"RESOLV_MULTI": "on"})
    cluster.start()
    cluster.create(1, 2)
    assert cluster.call("SET", "key", "kept") == "OK"

    cluster.kill()
    port = cluster.take_port()
    for number, node in enumerate(cluster.nodes, start=9):
        node.host, node.port, node.seeds = f"127.0.0.{number}", port, [f"seeds:{port}"]
        node.settings["bind"] = node.host
        node.wrapper = with_mount(f"--bind {folder}/hosts /etc/hosts")
    cluster.start()
    cluster.wait_healthy(timeout=30)
    assert cluster.call("GET", "key") == "kept"


def test_an_empty_node_joins_only_its_seeds_cluster(make_cluster):
    ours, theirs = make_cluster(shards=1), make_cluster(shards=1)
    gone = theirs.replicas()[0]
    gone.kill()
    for node in ours.nodes:
        node.pause()
    node = ours.add_node(start=False)
    node.port = gone.port
    node.start()

    def probed_for_a_while():
        heard = int(node.call("CLUSTER", "INFO").split("cluster_stats_messages_received:")[1])
        return heard >= 10 and int(node.info()["uptime_in_seconds"]) >= 3

    wait_until(probed_for_a_while, "the other cluster to try the address")
    for seed in ours.nodes[:3]:
        seed.resume()
    wait_until(lambda: node.admin("NODE")["ready"], "the node to join")
    assert node.admin("NODE")["cluster"] == ours.nodes[0].admin("NODE")["cluster"]
    assert node.id not in {known["id"] for known in theirs.status()["nodes"]}


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_empty_nodes_whose_seeds_are_all_lost_with_them_join_once_one_is_told_where(cluster, host):
    lost = [cluster.replicas(shard)[0] for shard in range(3)]
    cluster.kill(lost)
    for node in lost:
        node.wipe()
        node.seeds = [f"{host}:{seed.port}" for seed in lost]
    cluster.start(lost)
    advice = wait_until(lambda: re.search(r"start it with --join (\S+)", lost[0].log()), "advice")[1]
    assert all(node.admin("NODE")["cluster"] is None for node in lost)
    lost[0].seeds.append(advice)
    lost[0].restart()
    cluster.wait_healthy()


@pytest.mark.parametrize("with_seeds", [True, False])
def test_a_new_cluster_can_be_created_at_the_addresses_of_anothers_dead_nodes(make_cluster, with_seeds):
    old, new = make_cluster(shards=3), make_cluster(shards=1, start=False)
    dead = [old.replicas(shard)[0] for shard in range(3)]
    old.kill(dead)
    for node, former in zip(new.nodes, dead, strict=True):
        node.port = former.port
        node.seeds = None if with_seeds else []
    new.start()

    def settled(node):
        return "only through its own seeds" in node.log() or node.admin("NODE")["cluster"]

    wait_until(lambda: all(map(settled, new.nodes)), "the old cluster to try each address")
    new.create(1, 2)
    assert not {node.id for node in new.nodes} & {node["id"] for node in old.status()["nodes"]}


def test_values_that_are_outranked_or_that_kubernetes_set_are_not_read(make_cluster, folder):
    (folder / "node.conf").write_text("port nonsense\nmaxclients nonsense\n")
    cluster = make_cluster(shards=1, start=False, config=folder / "node.conf")
    node = cluster.nodes[0]
    node.env = {
        "QUORATE_PORT": "nonsense",
        "QUORATE_BUS_PORT": "tcp://10.0.0.1:7000",
        "QUORATE_MAXCLIENTS": "99",
    }
    node.start()
    assert node.call("CONFIG", "GET", "maxclients") == ["maxclients", "99"]


def test_of_two_nodes_from_one_folder_one_gives_way(cluster):
    original, key = cluster.primary(0), cluster.key(0)
    assert cluster.call("SET", key, "kept") == "OK"
    twin = cluster.add_node(rack=original.rack, start=False)
    original.pause()
    shutil.copytree(original.dir, twin.dir, dirs_exist_ok=True)
    original.resume()
    twin.start()

    def gave_way(node):
        return any("this node's id" in problem["text"] for problem in node.admin("STATUS")["problems"])

    (loser,) = wait_until(lambda: list(filter(gave_way, (original, twin))), "one of them to give way")
    cluster.nodes.remove(loser)
    try:
        cluster.wait_healthy()
        assert cluster.call("GET", key) == "kept"
    finally:
        cluster.nodes.append(loser)
