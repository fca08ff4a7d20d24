"""Each side of a pair keeps up with the other's addresses."""

from harness import wait_until


def test_a_standby_finds_a_source_whose_nodes_were_all_replaced(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    standby.run("standby", standby.address, "--of", source.address)
    first, second = source.nodes[0], source.add_node()
    wait_until(lambda: standby.nodes[0].log().count("contact peer") > 1, "the standby to hear of the node")
    source.wait_healthy()
    first.terminate()
    with second.connect(timeout=90) as client:
        wait_until(lambda: client.call("SET", "a", "1"), "a write")
        assert client.call("WAITSTANDBY", 60_000) == 1
    standby.run("promote", standby.address)
