"""Rack and host labels as people type them, and what status says when a rack's loss stops the cluster."""

import pytest
from harness import quorate, wait_until


def test_spellings_of_one_rack_are_one_rack(make_cluster):
    cluster = make_cluster(start=False)
    lost = cluster.rack("rack-1")
    for number, node in enumerate(cluster.nodes):
        node.settings = {"host": f"m{number}"}
    for node, spelling in zip(lost, ["rack-1", "RACK-1", "Rack\u00a001"]):
        node.settings["rack"] = spelling
    cluster.start()
    cluster.create(3, 2)
    for node in cluster.nodes:
        assert len({each["rack"] for each in node.admin("STATUS")["nodes"]}) == 3
    assert all(len(set(cluster.copies(shard)) & set(lost)) == 1 for shard in range(3))
    wait_until(lambda: cluster.run("status", cluster.address, "--strict", check=False).returncode == 0)

    keys = [cluster.key(shard) for shard in range(3)]
    cluster.kill(lost)
    assert [cluster.call("SET", key, 1) for key in keys] == ["OK"] * 3


def test_a_node_that_joins_with_another_spelling(make_cluster):
    cluster = make_cluster(shards=1)
    spare = cluster.add_node("Rack_2")
    wait_until(lambda: len(cluster.status()["nodes"]) == 4, "the spare")
    nodes = wait_until(lambda: len(found := spare.admin("STATUS")["nodes"]) == 4 and found)
    for listed in (nodes, cluster.status()["nodes"]):
        assert [len({node[label] for node in listed}) for label in ("rack", "host")] == [3, 3]


@pytest.mark.parametrize("label", ["r1 ; the old hall", "r1;", "r1 # the old hall", "r1 // the old hall"])
def test_a_label_that_holds_a_comment_is_refused(folder, ports, label):
    done = quorate("node", "--dir", folder, "--port", ports.take(), "--rack", label, check=False, timeout=20)
    assert done.returncode != 0 and "comment" in done.stderr


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_shard_is_shown_as_serving_when_it_is_not(cluster, fault):
    keys = [cluster.key(shard) for shard in range(3)]
    whole = cluster.copies(0)
    lost = [cluster.primary(1), cluster.primary(2)]
    assert set(cluster.status()["roll"]["seats"]) >= {node.id for node in lost}
    for node in lost:
        node.pause()
    if fault == "kill":
        cluster.kill(lost)

    def states(node):
        return [shard["state"] for shard in node.admin("STATUS")["shards"]]

    wait_until(
        lambda: states(cluster.copies(0)[0]) == ["ok", "down", "down"], "two shards to be shown down", 20
    )
    assert whole[0].call("SET", keys[0], 1) == "OK"
    whole[1].pause()
    for node in cluster.awake():
        wait_until(lambda node=node: states(node) == ["down"] * 3, f"{node} to show all down", 20)
    assert cluster.status()["slots_served"] == 0
    assert cluster.run("status", cluster.address, check=False).returncode == 3
