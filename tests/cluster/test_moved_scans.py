"""A client that asks each primary of its map misses no key, however old that map is. KEYS repeats none either."""

import shutil
import threading

import pytest
from harness import Error, wait_until

KEYS = {f"trip:{n}" for n in range(1500)}


def filled(make_cluster, **options):
    cluster = make_cluster(**options)
    with cluster.add_gateway().connect() as client:
        assert client.pipeline([("SET", key, 1) for key in KEYS]) == ["OK"] * len(KEYS)
    return cluster


def reshard(cluster, shards):
    cluster.run("reshard", cluster.address, "--shards", shards, "--yes")


def scan(client, *options, cursor="0"):
    """The keys of a whole scan, or its first error."""
    keys = []
    while not isinstance(page := client.call("SCAN", cursor, *options), Error):
        cursor = page[0]
        keys += page[1]
        if cursor == "0":
            return keys
    return page


def list_keys(client):
    return client.call("KEYS", "*")


def list_own_keys(client):
    return client.pipeline([("MULTI",), ("KEYS", "*"), ("EXEC",)])[2][0]


def names_the_way_out(reply):
    return isinstance(reply, Error) and "use SCAN, or send KEYS through a gateway" in str(reply)


def gather(nodes, ask):
    """Asks the nodes in turn, each over a new connection. Gives all that they list, or the first error."""
    keys = set()
    for node in nodes:
        with node.connect() as client:
            if isinstance(part := ask(client), Error):
                return part
        assert len(part) == len(set(part))
        assert ask is not list_keys or keys.isdisjoint(part)
        keys.update(part)
    return keys


def test_an_old_map_covers_every_key_also_after_a_restart_and_a_hand_over(make_cluster):
    cluster = filled(make_cluster, shards=1, replicas=1, spares=4)
    maps = [[cluster.primary()], cluster.replicas()]
    reshard(cluster, 2)
    maps += [[cluster.primary(0), cluster.primary(1)], cluster.replicas(0) + cluster.replicas(1)]
    reshard(cluster, 3)

    def check():
        for nodes in maps:
            assert gather(nodes, scan) == KEYS
            assert names_the_way_out(gather(nodes, list_keys))

    check()
    cluster.stop()
    cluster.start()
    cluster.wait_healthy()
    old = cluster.primary()
    assert cluster.replicas()[0].call("CLUSTER", "FAILOVER") == "OK"
    cluster.wait_for_heir(0, old)
    check()


def replace(cluster, shard, node, spare):
    cluster.run("drain", cluster.address, "--node", node.address)
    wait_until(lambda: {node, spare} & set(cluster.copies(shard)) == {spare}, "the spare's turn", 90)
    cluster.wait_healthy()


def restart_and_move(cluster, mover, other, emptied=False):
    """A node of shard 0 takes the place of one of shard 1."""
    (spare,) = set(cluster.nodes) - set(cluster.copies(0) + cluster.copies(1))
    replace(cluster, 0, mover, spare)
    cluster.stop([mover])
    if emptied:
        shutil.rmtree(mover.dir)
    mover.rack = cluster.primary(0).rack  # So it is the copy that its shard lets go.
    cluster.start([mover])
    wait_until(lambda: emptied or "this node holds no shard now" in mover.log(), "the node to be a spare", 90)
    cluster.wait_healthy()
    replace(cluster, 1, other, mover)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_node_that_restarts_and_leads_another_shard_still_scans_its_old_slots(make_cluster, emptied):
    cluster = filled(make_cluster, shards=2, replicas=0, spares=1)
    old_map = [cluster.primary(0), cluster.primary(1)]
    restart_and_move(cluster, *old_map, emptied)
    assert gather(old_map, scan) == set(scan(cluster.primary(1))) == KEYS
    assert sorted(list_keys(cluster.primary(0))) == sorted(key for key in KEYS if cluster.shard_of(key) == 0)
    assert names_the_way_out(list_keys(cluster.primary(1)))


@pytest.mark.parametrize("emptied", [False, True])
def test_a_node_that_restarts_and_follows_another_shard_still_lists_its_old_slots(make_cluster, emptied):
    cluster = filled(make_cluster, shards=2, replicas=1, spares=1, racks=5)
    old_map = [cluster.primary(0), cluster.primary(1)]
    restart_and_move(cluster, old_map[0], cluster.replicas(1)[0], emptied)
    assert gather(old_map, scan) == KEYS
    assert names_the_way_out(gather(old_map, list_keys))


def test_keys_is_refused_at_a_node_whose_shard_was_merged_into_the_one_that_it_now_follows(make_cluster):
    cluster = filled(make_cluster, shards=2, replicas=1, racks=4)
    old_map = [cluster.primary(0), cluster.primary(1)]
    reshard(cluster, 1)
    (merged,) = set(old_map) - set(cluster.copies(0))
    assert list_keys(merged).code == "CLUSTERDOWN"
    # Either spare may take the first replica's place, and then only the other is left to take the second's.
    while merged not in cluster.copies(0):
        (replica,) = cluster.replicas(0)
        cluster.run("drain", cluster.address, "--node", replica.address)
        wait_until(lambda gone=replica: len(set(cluster.copies(0)) - {gone}) == 2, "a spare's turn", 90)
        wait_until(lambda gone=replica: gone not in cluster.copies(0), "the drain's end", 90)
    assert sorted(list_keys(cluster.primary(0))) == sorted(KEYS)
    assert names_the_way_out(list_keys(merged))


def test_a_node_that_only_followed_a_shard_does_not_list_it_once_it_leads_another(make_cluster):
    cluster = filled(make_cluster, shards=2, replicas=1, spares=1, racks=5)
    mover, primary = cluster.replicas(0)[0], cluster.primary(1)
    restart_and_move(cluster, mover, cluster.replicas(1)[0])
    assert mover.call("CLUSTER", "FAILOVER") == "OK"
    cluster.wait_for_heir(1, primary)
    own = list_keys(mover)
    assert sorted(list_keys(cluster.primary(0)) + own) == sorted(KEYS)
    cluster.kill(cluster.copies(0))
    assert sorted(list_keys(mover)) == sorted(own)


def test_a_scan_goes_on_at_a_copy_that_once_held_another_shard(make_cluster):
    cluster = filled(make_cluster, shards=2, replicas=1, spares=1, racks=5)
    heir, primary = cluster.primary(0), cluster.primary(1)
    restart_and_move(cluster, heir, cluster.replicas(1)[0])
    own = sorted(list_keys(primary))
    cursor, first = primary.call("SCAN", 0)
    assert len(first) < len(own)
    rest = sorted(set(own) - set(first))
    assert sorted(gather([heir], lambda client: scan(client, cursor=cursor))) == rest
    assert heir.call("CLUSTER", "FAILOVER") == "OK"
    cluster.wait_for_heir(1, primary)
    assert sorted(gather([heir], lambda client: scan(client, cursor=cursor))) == rest


def test_a_scan_goes_on_through_slots_that_leave_and_takes_its_options_along(make_cluster):
    cluster = filled(make_cluster, shards=1, replicas=0, spares=1)
    source = cluster.primary()
    with source.connect() as client:
        cursor, first = client.call("SCAN", 0, "COUNT", 10)
        reshard(cluster, 2)
        assert sorted(first + scan(client, cursor=cursor)) == sorted(KEYS)
        moved = min(key for key in KEYS if cluster.shard_of(key) == 1)
        assert cluster.call("RPUSH", f"{{{moved}}}:stops", 1) == 1
        assert (
            scan(client, "TYPE", "list") == scan(client, "MATCH", f"{{{moved}}}*") == [f"{{{moved}}}:stops"]
        )
        # A map that was fetched on this connection need not be the one by which the client scans.
        assert len(client.call("CLUSTER", "SLOTS")) == 2
        kept = min(key for key in KEYS if cluster.shard_of(key) == 0)
        replies = client.pipeline([("KEYS", moved), ("PING",), ("KEYS", kept), ("SCAN", 0, "COUNT", 0)])
        assert names_the_way_out(replies[0]) and replies[1:3] == ["PONG", [kept]]
        assert replies[3].code == "ERR"


def test_a_flush_and_a_transaction_stay_on_their_shard(make_cluster):
    cluster = filled(make_cluster, shards=1, replicas=0, spares=1)
    with cluster.primary(0).connect() as client:
        reshard(cluster, 2)
        moved = set(cluster.primary(1).call("KEYS", "*"))
        assert 0 < len(moved) < len(KEYS)
        assert set(scan(client)) == KEYS
        assert client.call("FLUSHALL").code == "CLUSTERDOWN"
        assert set(list_own_keys(client)) == KEYS - moved
        assert len(client.call("CLUSTER", "SLOTS")) == 2
        wait_until(lambda: client.call("FLUSHALL") == "OK")
        assert client.call("DBSIZE") == 0
        assert set(scan(client)) == moved


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_scan_fails_if_the_new_owner_does_not_answer(make_cluster, fault):
    cluster = filled(make_cluster, shards=2, replicas=0, spares=1)
    old_map = [cluster.primary(0), cluster.primary(1)]
    reshard(cluster, 3)
    assert gather(old_map, scan) == KEYS
    getattr(cluster.primary(2), fault)()
    assert gather(old_map, scan).code == "TRYAGAIN"
    assert names_the_way_out(gather(old_map, list_keys))


def test_a_user_who_may_not_scan_learns_no_key_of_another_shard(make_cluster):
    cluster = filled(make_cluster, shards=1, replicas=0, spares=1)
    reshard(cluster, 2)
    source = cluster.primary(0)
    # Only the source has this user, and the other shard does not take its word for it.
    assert source.call("ACL", "SETUSER", "reader", "on", ">word", "+get", "+scan", "~*") == "OK"
    with source.connect() as client:
        assert client.call("AUTH", "reader", "word") == "OK"
        assert list_keys(client).code == "NOPERM"
        assert scan(client).code == "TRYAGAIN"


def test_every_listing_that_ends_is_whole_while_shards_come_and_go(make_cluster):
    cluster = filled(make_cluster, shards=2, replicas=1, spares=4)
    maps = [[cluster.primary(0), cluster.primary(1)], cluster.replicas(1) + [cluster.primary(0)]]
    mover = threading.Thread(target=lambda: [reshard(cluster, shards) for shards in (4, 2, 3)])
    mover.start()
    whole = 0
    try:
        while mover.is_alive():
            for nodes in maps:
                for ask in (scan, list_keys):
                    if not isinstance(keys := gather(nodes, ask), Error):
                        assert keys == KEYS
                        whole += 1
    finally:
        mover.join()
    assert whole > 0 and len(cluster.status()["shards"]) == 3
    assert gather(maps[0], scan) == KEYS


def test_a_replica_that_missed_a_resharding_does_not_list_only_its_old_slots(make_cluster):
    cluster = filled(make_cluster, shards=2, replicas=2)
    replica = cluster.replicas(0)[0]
    with replica.connect() as client:
        assert 0 < len(list_keys(client)) < len(KEYS)
        replica.pause()
        cluster.primary(0).admin("RESHARD", shards=1, confirm=True)
        wait_until(lambda: cluster.primary(0).call("DBSIZE") == len(KEYS), "the last range", 60)
        client.send(("KEYS", "*"))
        replica.resume()
        keys = client.read()
    assert isinstance(keys, Error) or set(keys) == KEYS
