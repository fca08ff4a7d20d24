"""Requests that cannot be answered at once: held, redirected, refused or left in doubt."""

import select

from harness import PATIENT, Error, key_in, key_slot, wait_until


def unanswered(client):
    return not select.select([client.socket], [], [], 0.2)[0]


def test_redirects_name_the_primary_and_agree_with_the_map(cluster):
    key, primary = cluster.key(1), cluster.primary(1)
    for node in cluster.nodes:
        slots = node.call("CLUSTER", "SLOTS")
        assert sum(last - first + 1 for first, last, *_ in slots) == 16384
        owner = next(nodes for first, last, *nodes in slots if first <= key_slot(key) <= last)
        assert owner[0][:3] == [primary.host, primary.port, primary.id] and len(owner) == 3
        assert node.call("GET", key) == (
            None if node is primary else f"MOVED {key_slot(key)} {primary.address}"
        )
    assert primary.call("FENCE", key) == [primary.id, cluster.shard(1)["epoch"]]
    lines = [line.split() for line in primary.call("CLUSTER", "NODES").splitlines()]
    assert sorted(line[0] for line in lines) == sorted(node.id for node in cluster.nodes)
    assert [line[0] for line in lines if line[2] == "myself,master"] == [primary.id]
    assert "cluster_state:ok" in primary.call("CLUSTER", "INFO")
    assert [len(shard[3]) for shard in primary.call("CLUSTER", "SHARDS")] == [3, 3, 3]


def test_no_reply_leaves_until_every_replica_has_confirmed(make_cluster):
    cluster = make_cluster(shards=1, hold_time="60s", **PATIENT)
    primary, replica = cluster.primary(), cluster.replicas()[1]
    with primary.connect() as writer, primary.connect() as reader:
        assert writer.pipeline([("SET", "k", 1), ("WAIT", 2, 0), ("WAITAOF", 1, 2, 0)]) == ["OK", 2, [1, 2]]
        assert writer.call("WAIT", 3, 20) == 2
        replica.pause()
        writer.send(("INCR", "k"), ("PING",))
        reader.send(("GET", "missing"))
        assert unanswered(writer) and unanswered(reader)
        assert primary.call("PING") == "PONG"
        replica.resume()
        assert [writer.read(), writer.read(), reader.read()] == [2, "PONG", None]


def test_a_primary_that_cannot_confirm_refuses_and_runs_nothing(make_cluster):
    cluster = make_cluster(shards=1, hold_time="200ms", **PATIENT)
    primary, replica = cluster.primary(), cluster.replicas()[0]
    replica.pause()

    def probe():
        with primary.connect() as client:
            client.send(("GET", "k"))
            return bool(select.select([client.socket], [], [], 1)[0]) and client.read().code == "TRYAGAIN"

    wait_until(probe, "the primary to doubt itself")
    with primary.connect() as client:
        replies = client.pipeline([("INCR", "k"), ("PING",), *[("INCR", f"k{n}") for n in range(500)]])
        assert replies.pop(1) == "PONG" and {reply.code for reply in replies} == {"TRYAGAIN"}
        assert [reply.split()[0] for reply in client.pipeline([("MULTI",), ("INCR", "k"), ("EXEC",)])] == [
            "OK",
            "TRYAGAIN",
            "EXECABORT",
        ]
    replica.resume()
    assert cluster.call("GET", "k") is None and primary.call("DBSIZE") == 0


def test_a_deposed_primary_doubts_what_ran_and_redirects_the_rest(make_cluster):
    cluster = make_cluster(shards=3, hold_time="30s")
    old, key = cluster.primary(0), cluster.key(0)
    with old.connect() as waiting, old.connect() as subscriber, old.connect() as late:
        waiting.send(("BLPOP", key + "list", 0))
        subscriber.call("SSUBSCRIBE", key)
        wait_until(lambda: old.info()["blocked_clients"] == "1")
        assert late.call("SET", key, 1) == "OK"
        old.pause()
        heir = cluster.wait_for_heir(0, old)
        assert cluster.call("SET", key, 10) == "OK"
        late.send(*[("INCR", key), ("GET", key)] * 50)
        old.resume()
        moved = f"MOVED {key_slot(key)} {heir.address}"
        assert [late.read() for _ in range(100)] == [moved] * 100
        assert waiting.read() == moved
        assert subscriber.read() == ["sunsubscribe", key, 0]
    assert heir.call("GET", key) == "10"


def test_sigterm_answers_every_request(make_cluster):
    cluster = make_cluster(shards=3)
    old, key = cluster.primary(0), cluster.key(0)
    replies = []
    with old.connect() as client:
        while len(replies) < 1000 or replies[-1]:
            client.send(*[("INCR", key)] * 100)
            if len(replies) == 900:
                old.signal(15)
            replies += [client.read() for _ in range(100)]
    assert old.wait_down() == 0
    applied = [reply for reply in replies if reply]
    assert replies[: len(applied)] == list(range(1, len(applied) + 1))
    assert {reply.code for reply in replies[len(applied) :]} == {"MOVED"}
    assert cluster.call("GET", key) == str(len(applied))


def test_writes_in_flight_are_in_doubt_when_the_replicas_are_lost(cluster):
    def attempt():
        cluster.wait_healthy()
        (primary, *replicas), key, other = cluster.copies(0), cluster.key(0), key_in([[5, 5]])
        with primary.connect() as client:
            for replica in replicas:
                replica.pause()
            replies = client.pipeline(
                [("GET", key), ("ECHO", "a"), ("INCR", key), ("GET", other), ("ECHO", "b")]
            )
            for replica in replicas:
                replica.resume()
            assert client.call("PING") == "PONG"
        # If the primary doubted itself before it read them, they were all held unexecuted.
        return isinstance(replies[2], Error) and replies[2].code == "INDOUBT" and replies

    replies = wait_until(attempt, "a write to be caught in flight", 120)
    assert [reply.split()[0] for reply in replies] == ["INDOUBT", "a", "INDOUBT", "TRYAGAIN", "b"]
