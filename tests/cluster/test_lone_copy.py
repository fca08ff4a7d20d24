"""No reply rests on a write that fewer than the minimum of copies have had."""

import pytest
from harness import wait_until

CHARGE = ("ONCE", "{k}token", 600_000, "SET", "{k}", "new")
EARLIER = ("ONCE", "{k}earlier", 600_000, "INCR", "{k}other")


def strand_a_write(cluster):
    """Returns the primary and its replicas, which die without having had CHARGE."""
    primary, *replicas = cluster.copies()
    assert primary.call("SET", "{k}", "old") == "OK"
    assert primary.call(*EARLIER) == 1
    with primary.connect() as client:
        assert client.call("SET", "{k}brief", 1, "PX", 1) == "OK"
        for replica in replicas:
            replica.pause()
        assert client.call(*CHARGE).code == "INDOUBT"
    cluster.kill(replicas)
    return primary, replicas


def assert_hidden(primary):
    wait_until(lambda: primary.call("GET", "{k}other") == "1", "the lone copy to serve reads")
    assert primary.call(*CHARGE).code == "INDOUBT"
    with primary.connect() as client:
        assert client.pipeline([("MULTI",), CHARGE, ("EXEC",)])[-1].code == "INDOUBT"
    assert primary.call(*EARLIER) == 1
    for read in [
        ("GET", "{k}"),
        ("MGET", "{k}brief", "{k}"),
        ("EXISTS", "{k}token"),
        ("EVAL_RO", "return redis.call('GET', '{k}')", 1, "{k}other"),
        ("KEYS", "*"),
    ]:
        assert primary.call(*read).code == "TRYAGAIN", read
    for write in [("SETNX", "{k}", "x"), ("DEL", "{k}none"), ("BLPOP", "{k}none", 1)]:
        assert primary.call(*write).code == "NOREPLICAS", write


def test_a_lone_copy_shows_no_write_that_only_it_has_had(make_cluster):
    cluster = make_cluster(shards=1)
    primary, _ = strand_a_write(cluster)
    cluster.run("recover", primary.address, "--yes", *cluster.gone())
    assert_hidden(primary)
    primary.call("BGSAVE")
    for _ in range(2):
        primary.restart()
        assert_hidden(primary)

    cluster.add_node("rack-2", start=False).seeds = [primary.address]
    cluster.nodes[-1].start()
    wait_until(lambda: primary.call(*CHARGE) == "OK", "a second copy to have the write")
    assert primary.call("GET", "{k}") == "new"


def test_a_read_of_a_lone_write_waits_for_a_second_copy(make_cluster):
    cluster = make_cluster(shards=1)
    primary, _ = strand_a_write(cluster)
    cluster.run("recover", primary.address, "--yes", *cluster.gone())
    assert_hidden(primary)
    assert primary.call("CONFIG", "SET", "hold-time", "30s") == "OK"
    with primary.connect() as plain, primary.connect() as transaction:
        plain.send(("GET", "{k}"))
        assert transaction.call("MULTI") == "OK"
        assert transaction.call("GET", "{k}") == "QUEUED"
        transaction.send(("EXEC",))
        cluster.add_node("rack-2", start=False).seeds = [primary.address]
        cluster.nodes[-1].start()
        assert plain.read() == "new"
        assert transaction.read() == ["new"]


@pytest.mark.parametrize("log_first", ["no", "yes"])
def test_a_repeat_is_answered_only_once_a_lent_replica_has_the_write(make_cluster, log_first):
    cluster = make_cluster(log_first=log_first)
    shard = cluster.shard_of("k")
    primary, *replicas = cluster.copies(shard)
    with primary.connect() as client:
        client.pipeline(("SET", f"{{k}}{n}", "v" * 1_000_000) for n in range(60))
        for replica in replicas:
            replica.pause()
        assert client.call(*CHARGE).code == "INDOUBT"

        def answered():
            reply = client.call(*CHARGE)
            assert reply == "OK" or reply.code in ("INDOUBT", "MOVED")
            return reply

        wait_until(answered, "a replica to catch up")
    logged = log_first == "yes" and primary.admin("STATUS")["shards"][shard]["logger"]
    assert logged or primary.call("WAIT", 0, 1) > 0


def test_a_refused_read_fails_no_other_read_on_a_gateways_link(make_cluster):
    cluster = make_cluster(shards=1)
    primary, _ = strand_a_write(cluster)
    cluster.run("recover", primary.address, "--yes", *cluster.gone())
    assert_hidden(primary)
    with primary.connect() as link:
        assert link.call("GATEWAY", "HELLO", "test")
        hidden, other = link.pipeline([("GET", "{k}"), ("GET", "{k}other")])
        assert hidden.code == "TRYAGAIN" and other == "1"
    with cluster.add_gateway(hold_time=2).connect() as client:
        wait_until(lambda: client.call("GET", "{k}other") == "1", "the gateway to serve")
        assert client.call("GET", "{k}").code == client.call("GET", "{k}").code == "TRYAGAIN"
        assert client.call("GET", "{k}other") == "1"
