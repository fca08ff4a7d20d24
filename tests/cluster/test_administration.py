"""quorate status, events, drain, forget, recover and reshard."""

import json
import re
import time

import pytest
from harness import Error, quorate, wait_until


def recovery(node):
    """RECOVER is refused while the cluster may still recover by itself."""
    return node.admin("RECOVER") or {}


def test_status_and_events_tell_of_a_failover(cluster):
    assert "Nothing is wrong" in quorate("status", cluster.address).stdout
    old = cluster.primary(1)
    old.kill()
    heir = cluster.wait_for_heir(1, old)

    text = quorate("status", cluster.address).stdout
    assert "What is wrong" in text and old.address in text
    assert next(line for line in text.splitlines() if line.startswith("1 ")).split()[1:5:3] == [
        "short",
        heir.address,
    ]
    assert json.loads(quorate("status", cluster.address, "--json").stdout)["state"] == "degraded"
    assert old.id in quorate("status", cluster.address, "--all").stdout

    events = [json.loads(line) for line in quorate("events", cluster.address, "--json").stdout.splitlines()]
    steps = [event["kind"] for event in events if event["node"] in (old.id, heir.id)]
    assert steps.index("suspect") < steps.index("fail") < steps.index("take-over")
    assert "take-over" in quorate("events", cluster.address).stdout


def test_draining_a_rack_costs_no_errors(cluster, load):
    traffic = load(cluster, timeout=20)
    rack = cluster.rack("rack-2")
    assert "safe to stop" in quorate("drain", cluster.address, "--rack", "rack-2").stdout
    working = {id for shard in cluster.status()["shards"] for id in shard["in_sync"]}
    assert working.isdisjoint(node.id for node in rack)
    traffic.wait_served()

    quorate("drain", cluster.address, "--rack", "rack-2", "--undo")
    cluster.wait_healthy()
    assert traffic.finish()["errors"] == 0
    assert quorate("drain", cluster.address, "--rack", "no-such-rack", check=False).returncode == 1


def test_the_end_of_a_drain_does_not_count_a_node_that_was_not_told(cluster):
    away = cluster.replicas(0)[0]
    asked = cluster.primary(1)
    quorate("drain", asked.address, "--node", away.address)
    away.pause()
    wait_until(lambda: any(node["failed"] for node in asked.admin("STATUS")["nodes"]), "a FAIL")
    undo = ["drain", asked.address, "--node", away.address, "--undo"]
    done = quorate(*undo, check=False)
    assert done.returncode == 1 and "back in service" not in done.stdout and "run this again" in done.stdout
    away.resume()
    wait_until(lambda: "back in service" in quorate(*undo, check=False).stdout)
    cluster.wait_healthy()


@pytest.mark.parametrize("scope", ["node", "host"])
def test_a_spare_relieves_a_drained_primary(make_cluster, load, scope):
    cluster = make_cluster(shards=1)
    traffic = load(cluster, timeout=20)
    old = cluster.primary()
    spare = cluster.add_node(old.rack, host="another")
    quorate("drain", cluster.address, f"--{scope}", old.address if scope == "node" else old.rack)
    wait_until(lambda: spare in cluster.copies() and old not in cluster.copies(), "the spare's turn")
    old.kill()
    traffic.wait_served()
    assert traffic.finish()["errors_by_cause"] == {}


def test_a_dead_node_is_replaced_and_forgotten(make_cluster):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "key", "kept") == "OK"
    dead = cluster.replicas()[0]
    assert quorate("forget", cluster.address, dead.address, check=False).returncode == 1
    dead.kill()
    new = cluster.add_node(dead.rack)
    wait_until(lambda: new in cluster.copies(), "the new node to take its place")
    cluster.wait_healthy()

    quorate("forget", cluster.address, dead.address)
    wait_until(lambda: all(dead.id not in node.call("CLUSTER", "NODES") for node in cluster.awake()))
    cluster.wait_identical()
    assert cluster.call("GET", "key") == "kept"


def test_recover_asks_before_it_revives_a_dead_shard(cluster):
    lost, kept = cluster.key(0), cluster.key(1)
    assert cluster.call("SET", lost, "lost") == cluster.call("SET", kept, "kept") == "OK"
    assert "Nothing needs recovery" in quorate("recover", cluster.address).stdout
    copies = cluster.copies(0)
    cluster.kill(copies)
    for node in copies:
        node.wipe()
    cluster.start(copies)
    wait_until(lambda: any(shard["choice"] for shard in recovery(cluster.primary(1)).get("shards", [])))

    declined = quorate("recover", cluster.primary(1).address, *cluster.gone(), input="no\n", check=False)
    assert declined.returncode == 1 and "Shard 0" in declined.stdout and "At risk" in declined.stdout
    assert all(isinstance(node.call("GET", lost), Error) for node in cluster.nodes)

    quorate("recover", cluster.primary(1).address, *cluster.gone(), input="yes\n")
    cluster.wait_healthy()
    assert (cluster.call("GET", lost), cluster.call("GET", kept)) == (None, "kept")


def test_recover_revives_a_lost_roll(make_cluster):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "key", "kept") == "OK"
    survivor, *others = reversed(cluster.copies())
    cluster.kill(others)
    wait_until(lambda: recovery(survivor).get("roll_lost"))
    assert "The roll is lost" in quorate("recover", survivor.address, "--yes", *cluster.gone()).stdout
    assert cluster.call("GET", "key") == "kept"


def test_reshard_grows_and_shrinks_under_load(make_cluster, load):
    cluster = make_cluster(shards=2, spares=3)
    traffic = load(cluster, timeout=20)
    assert quorate("reshard", cluster.address, "--shards", 4, "--yes", check=False).returncode == 1
    assert "From 2 shards to 3" in quorate("reshard", cluster.address, "--shards", 3, check=False).stdout
    assert len(cluster.status()["shards"]) == 2

    for shards in (3, 2):
        quorate("reshard", cluster.address, "--shards", shards, "--yes")
        counts = [shard["slot_count"] for shard in cluster.status()["shards"]]
        assert counts == pytest.approx([16384 / shards] * shards, abs=1)
    assert traffic.finish()["errors"] == 0
    cluster.wait_healthy()
    cluster.wait_identical()


@pytest.mark.slow
@pytest.mark.parametrize("before, after", [(6, 3), (4, 1)])
def test_the_nodes_that_a_shrink_frees_can_be_killed_as_soon_as_it_is_done(make_cluster, before, after):
    cluster = make_cluster(shards=before)
    asked = cluster.primary(0)
    quorate("reshard", asked.address, "--shards", after, "--yes")
    status = json.loads(asked.call("QUORATE", "STATUS"))
    spares = {node["id"] for node in status["nodes"] if node["role"] == "spare"}
    assert not spares & set(status["roll"]["seats"])
    cluster.kill([node for node in cluster.nodes if node.id in spares])
    shard = status["shards"][0]["shard"]
    old = cluster.primary(shard)
    old.kill()
    cluster.wait_for_heir(shard, old)


def test_reshard_shows_sizes_and_refuses_what_cannot_fit(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="10mb")
    for shard in range(2):
        for number in range(60):
            assert cluster.call("SET", cluster.key(shard, number), "x" * 100_000) == "OK"
    refused = quorate("reshard", cluster.address, "--shards", 1, "--yes", check=False)
    assert refused.returncode == 1 and "does not fit" in refused.stderr
    assert re.search(r"0 +[67]\.\d MB +1[234]\.\d MB +10\.5 MB", refused.stdout), refused.stdout
    assert len(cluster.status()["shards"]) == 2 and cluster.status()["reshard"] is None

    cluster.primary(0).call("CONFIG", "SET", "maxmemory", "16mb")
    quorate("reshard", cluster.address, "--shards", 1, "--yes")
    assert cluster.call("SET", "key", "fits") == "OK"


def test_a_slots_size_has_its_one_large_key_among_many_small_ones(make_cluster):
    node, tags = make_cluster(shards=1, replicas=0).primary(), "abc"
    with node.connect() as connection:
        for tag in tags:
            assert set(connection.pipeline(("SET", f"{{{tag}}}{n}", n) for n in range(4000))) == {"OK"}
        for tag in [*tags, "alone"]:
            assert connection.call("SET", f"{{{tag}}}large", "x" * 4_000_000) == "OK"
    sizes = [size for _, _, size in json.loads(node.call("QUORATE", "SIZES"))["slots"]]
    assert sizes == pytest.approx([sum(sizes) / 4] * 4, rel=0.1)


def test_slots_wait_for_a_new_shard_to_have_as_many_copies_as_their_own(make_cluster):
    cluster = make_cluster(shards=3, replicas=1, spares=2)
    spares = [cluster.node(node["id"]) for node in cluster.status()["nodes"] if node["role"] == "spare"]
    asked = cluster.primary()

    def begin_beside_a_silent_spare():
        spares[0].resume()
        cluster.wait_healthy()
        spares[0].pause()
        return asked.admin("RESHARD", shards=4, confirm=True)

    wait_until(begin_beside_a_silent_spare, "a start before the spare is FAIL")
    spares[0].kill()
    wait_until(lambda: "until a spare has joined" in str(asked.admin("STATUS")["problems"]), "the wait")
    time.sleep(2)  # The rebalancer has had several turns.
    assert asked.admin("STATUS")["reshard"]["slots_left"] == 4096
    spares[0].start()
    quorate("reshard", asked.address, "--shards", 4, "--yes")
    cluster.wait_healthy()


def test_the_reshard_verb_refuses_what_cannot_fit(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="10mb")
    first, second = cluster.primary(0), cluster.primary(1)
    for shard in range(2):
        for number in range(70):
            assert cluster.call("SET", cluster.key(shard, number), "x" * 100_000) == "OK"
    # A node's size travels with its maxmemory, so these show when the sizes have arrived.
    first.call("CONFIG", "SET", "maxmemory", "11mb")
    second.call("CONFIG", "SET", "maxmemory", "14mb")
    wait_until(lambda: re.search("maxmemory: it is 11mb .* 14mb", str(first.admin("STATUS")["problems"])))
    request = {"shards": 1, "confirm": True}
    refused = first.call("QUORATE", "RESHARD", json.dumps(request))
    assert isinstance(refused, Error) and "does not fit: shard 0" in refused
    assert cluster.status()["reshard"] is None
    assert json.loads(first.call("QUORATE", "RESHARD", json.dumps(request | {"force": True})))["started"]


@pytest.mark.parametrize("by", ["data", "load"])
def test_reshard_evens_out_what_it_is_told_to(make_cluster, load, by):
    cluster = make_cluster(shards=2, replicas=0)
    traffic = load(cluster, workload="set", skew=0, last_slot=4000, keys=20_000, rate=1000, timeout=20)
    quorate("reshard", cluster.address, "--by", by, "--yes")
    traffic.finish()
    sizes = [node.call("DBSIZE") for node in cluster.nodes]
    assert min(sizes) > sum(sizes) / 4
