"""A standby through failovers, power cuts and resharding on both sides."""

from fare_holds import FareHolds


def fail_over(cluster):
    old = cluster.primary()
    old.kill()
    cluster.wait_for_heir(0, old)
    old.start()


def grow(cluster):
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")


def cut_the_power(cluster):
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()
    cluster.start()


def test_confirmed_holds_outlive_faults_and_the_loss_of_a_region(make_cluster):
    source, standby = make_cluster(shards=1, spares=3), make_cluster(shards=1, spares=3)
    reader = standby.add_gateway()
    with FareHolds(source.add_gateway()) as load:
        standby.run("standby", standby.address, "--of", source.address)
        for fault in (fail_over, grow, cut_the_power):
            for cluster in (source, standby):
                fault(cluster)
                cluster.wait_healthy()
                load.wait_for_more()
                load.check(reader, load.confirmed)
                assert all(reader.call("SET", key, "1").code == "STANDBY" for key in "abcd")
        for node in source.nodes:
            node.pause()
        standby.run("promote", standby.address, "--source-gone", "--yes")
        for node in source.nodes:
            node.resume()
    load.check(reader, load.confirmed)
    assert reader.call("SET", "a", "1")
