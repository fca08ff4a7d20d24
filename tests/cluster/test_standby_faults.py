"""A standby through failovers, power cuts and resharding on both sides."""

import os
import subprocess
from itertools import product

from fare_holds import RIDERS, FareHolds
from harness import wait_until
from pairs import stale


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


def test_confirmed_holds_outlive_faults_and_the_loss_of_a_region(make_cluster, folder):
    source, standby = make_cluster(shards=1, spares=3), make_cluster(shards=1, spares=3)
    writer, reader = source.add_gateway(), standby.add_gateway()
    with FareHolds(writer) as load:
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
    wait_until(
        lambda: all(str(writer.call("GET", key)).startswith("STANDBY") for key in "abcd"),
        "the old source to stop",
    )
    source.wait_healthy()
    with FareHolds(reader) as later:
        source.run("standby", source.address, "--of", standby.address, "--set-aside", folder / "aside")
        later.wait_for_more()
        source.run("promote", source.address)
    later.check(writer, load.confirmed + later.acknowledged)


def test_a_standby_that_has_lost_its_place_is_copied_again(make_cluster):
    source, standby = make_cluster(shards=1, compact_after="1mb"), make_cluster(shards=2, replicas=0)
    reader = standby.add_gateway()
    standby.run("standby", standby.address, "--of", source.address)
    with FareHolds(source.add_gateway()) as load:
        assert source.call("SET", "deleted", "1")
        load.wait_for_more()
        standby.kill()
        assert source.call("DEL", "deleted") == 1
        for _ in range(30):
            assert source.call("SET", "ballast", os.urandom(100_000).hex())
        wait_until(lambda: all((node.dir / "snapshot").exists() for node in source.nodes), "compactions")
        for node in source.nodes:
            node.restart(empty=True)
            source.wait_healthy()
        standby.start()
        confirmed = len(load.confirmed)

        def is_confirming():
            load.check(reader, load.confirmed)
            return len(load.confirmed) > confirmed + 100

        wait_until(is_confirming, "the new copy")
    for node in standby.nodes:
        node.wait_logged("copied from the source again")
    assert stale(reader, "DBSIZE") == 3 * RIDERS + 1


def test_interrupted_promotions_leave_at_most_one_writer(make_cluster):
    sides = [make_cluster(shards=2, replicas=0), make_cluster(shards=3, replicas=0)]
    gateways = [side.add_gateway() for side in sides]
    sides[1].run("standby", sides[1].address, "--of", sides[0].address)

    def changes():
        return sum(node.log().count("The role of slots") for side in sides for node in side.nodes)

    with FareHolds(*gateways) as load:
        writer = 0
        for steps, goes_back in product([1, 2, 3], [False, True]):
            load.wait_for_more()
            target, wanted = sides[1 - writer], changes() + steps
            with subprocess.Popen([target.program, "promote", target.address]) as promotion:
                while promotion.poll() is None and changes() < wanted:
                    pass
                promotion.kill()
            for gateway in gateways:
                before = list(load.acknowledged)
                if any(gateway.call("SET", key, "1") for key in "abcd"):
                    load.check(gateway, before)
                    other = gateways[1 - gateways.index(gateway)]
                    assert not any(other.call("SET", key, "1") for key in "abcd")
            writer = writer if goes_back else 1 - writer
            sides[writer].run("promote", sides[writer].address)
            load.check(gateways[writer], load.acknowledged)
