"""What follows a refused write neither overtakes it nor vouches for it."""

import fcntl
import ssl
import termios
import time

import pytest
from harness import Error, key_slot, wait_until
from test_node_security import certificate


def fill(node):
    assert node.call("SET", "{k}ballast", "x" * (12 << 20)) == "OK"
    assert node.call("SET", "{k}probe", 1).code == "OOM"


def send_whole(node, client, requests, together=True):
    """All of the requests reach the node's kernel before it reads the first."""
    node.pause()
    for batch in [requests] if together else [[request] for request in requests]:
        client.send(*batch)
    wait_until(lambda: not any(fcntl.ioctl(client.socket, termios.TIOCOUTQ, bytes(4))), "them to arrive")
    node.resume()


def lone_node(make_cluster, folder, io, tls):
    cert, key = certificate(folder, "node")
    files = {"tls": "clients", "tls_cert_file": cert, "tls_key_file": key, "tls_ca_file": cert} if tls else {}
    cluster = make_cluster(shards=1, replicas=0, start=False, io=io, maxmemory="8mb", **files)
    cluster.tls = ssl.create_default_context(cafile=cert) if tls else None
    cluster.start()
    node = cluster.nodes[0]
    node.admin("CREATE", replicas=0, nodes=[node.admin("NODE")])
    cluster.wait_healthy()
    return node


@pytest.mark.parametrize("io", ["epoll", "auto"])
@pytest.mark.parametrize("tls", [False, True])
def test_a_long_pipeline_keeps_its_order_through_a_refusal(make_cluster, folder, io, tls):
    node = lone_node(make_cluster, folder, io, tls)
    writes = [("RPUSH", "q", "first"), ("RPUSH", "q", "second")]
    with node.connect() as client:
        # A large upload widens the connection's window.
        assert client.call("SET", "{k}ballast", "x" * (4 << 20)) == "OK"
        for reads in [1, 400, 700]:
            fill(node)
            between = [*[("GET", "{other}" + "k" * 80)] * reads, ("DEL", "{k}ballast", "{k}probe")]
            send_whole(node, client, [writes[0], *between, writes[1]])
            replies = [client.read() for _ in range(len(between) + 2)]
            assert [str(reply)[:3] for reply in (replies[0], replies[-1])] == ["OOM", "OOM"], reads
            assert [client.call(*write) for write in writes] == [1, 2], reads
            assert client.call("DEL", "q") == 1


@pytest.mark.parametrize("io", ["epoll", "auto"])
def test_the_framing_of_tls_does_not_carry_a_refusal_into_the_retry(make_cluster, folder, io):
    node = lone_node(make_cluster, folder, io, tls=True)
    reads = [("GET", "{other}" + "k" * 80)] * 600
    requests = [("RPUSH", "q", 0), *reads, ("DEL", "{k}ballast"), ("BLPOP", "{other}gate", 0), ("PING",)]
    with node.connect() as client:
        assert client.call("SET", "{k}ballast", "x" * (4 << 20)) == "OK"
        fill(node)
        send_whole(node, client, requests, together=False)
        assert [client.read() for _ in requests[:-2]][0].code == "OOM"
        client.send(*[("RPUSH", "q", n) for n in range(1000)])
        assert node.call("RPUSH", "{other}gate", "open") == 1
        assert [client.read() for _ in range(1002)][2:] == list(range(1, 1001))


@pytest.mark.parametrize("refusal", ["redirect", "memory"])
def test_waitaof_behind_a_held_reply_does_not_confirm_a_refused_write(make_cluster, refusal):
    cluster = make_cluster(shards=2, ack_after="memory", maxmemory="8mb")
    shard = cluster.shard_of("k")
    node = cluster.primary(shard)
    if refusal == "memory":
        fill(node)
    key = "{k}hold" if refusal == "memory" else cluster.key(1 - shard)
    assert node.call("WAITAOF", 1, 2, 0) == [1, 2]
    with node.connect() as client:
        client.send(("CLIENT", "REPLY", "OFF"), ("SET", key, 1), ("CLIENT", "REPLY", "ON"))
        assert client.read() == "OK"
        assert client.pipeline([("GET", "{k}none"), ("WAITAOF", 1, 2, 0)]) == [None, [0, 0]]
        assert client.pipeline([("GET", "{k}none"), ("WAITAOF", 1, 2, 0)]) == [None, [1, 2]]


def test_reads_and_deletions_of_other_keys_go_on_behind_a_write_that_a_full_shard_refused(
    make_cluster, folder
):
    node = lone_node(make_cluster, folder, "auto", tls=False)
    assert node.call("MSET", "{k}a", "a", "{k}b", "b", "{k}c", "c", "{k}d", "d") == "OK"
    fill(node)

    def outcomes(*requests):
        with node.connect() as client:
            send_whole(node, client, requests)
            replies = [client.read() for _ in requests]
            return [getattr(reply, "code", reply) for reply in replies]

    write = ("SET", "{k}a", "new")
    assert outcomes(write, ("GET", "{k}b"), ("DEL", "{k}b")) == ["OOM", "b", 1]
    # A retry must find each key's requests in their order, also those that were refused in turn.
    assert outcomes(write, ("GET", "{k}a"), ("DEL", "{k}a", "{k}c"), ("DEL", "{k}c")) == ["OOM"] * 4
    assert outcomes(write, ("SET", "{k}c", 1), ("DEL", "{k}c"), ("GET", "{k}d")) == ["OOM"] * 3 + ["d"]
    script = ("EVAL", "return redis.call('SET', '{k}c', 1)", 1, "{k}a")
    assert outcomes(script, ("DEL", "{k}c")) == ["OOM"] * 2
    assert outcomes(("MULTI",), ("DEL", "{k}c"), write, ("EXEC",), ("GET", "{k}c"))[-1] == "OOM"
    assert node.call("MGET", "{k}a", "{k}c") == ["a", "c"]


def test_a_transaction_that_finds_no_memory_fails_no_other_client_of_its_gateway(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="8mb", node_timeout="60s")
    node, gateway = cluster.primary(), cluster.add_gateway()
    with gateway.connect() as producer, gateway.connect() as consumer:
        assert producer.call("SET", "{k}job", "old") == "OK" and consumer.call("GET", "{k}job") == "old"
        fill(node)
        node.pause()
        producer.send(("MULTI",), ("SET", "{k}new", 1), ("EXEC",))
        assert [producer.read(), producer.read()] == ["OK", "QUEUED"]
        consumer.send(("GETDEL", "{k}job"))
        time.sleep(0.2)  # For the gateway to pass both on. If it has not, the test proves less.
        node.resume()
        assert "OOM" in producer.read() and consumer.read() == "old"


def test_only_a_link_that_names_its_level_gets_a_refusal_with_its_code(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    node, far = cluster.primary(0), cluster.key(1)
    assert node.call("GATEWAY", "MAP")[4] == node.admin("STATUS")["protocol_level"]
    assert node.call("GATEWAY", "HELLO", "a", "LEVEL", 99).code == "ERR"
    moved = f"-MOVED {key_slot(far)} {cluster.primary(1).address}\r\n".encode()
    for words, expected in (((), moved), (("LEVEL", 4), b"!%d\r\n4%s" % (len(moved) - 1, moved))):
        with node.connect() as link:
            assert not isinstance(link.call("GATEWAY", "HELLO", "a", *words), Error)
            link.send(("GET", far))
            assert link.socket.recv(1000) == expected


def codes_of_pipeline(node, client, requests):
    send_whole(node, client, requests)
    return [getattr(reply, "code", reply) for reply in [client.read() for _ in requests]]


def test_nothing_overtakes_a_refused_flush(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1)
    node = cluster.primary()
    with node.connect() as client:
        assert client.call("PING") == "PONG"
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        key = cluster.key(next(shard for shard in range(2) if cluster.primary(shard) is node))
        requests = [("FLUSHALL",), ("SET", key, "new"), ("PUBLISH", "fares", "loaded")]
        assert codes_of_pipeline(node, client, requests) == ["CLUSTERDOWN", "CLUSTERDOWN", "TRYAGAIN"]
        assert codes_of_pipeline(node, client, requests) == ["ERR", "ERR", "TRYAGAIN"]
        assert len(client.call("CLUSTER", "SLOTS")) == 2
        wait_until(lambda: client.pipeline(requests) == ["OK", "OK", 0], "the retry")
        assert client.call("GET", key) == "new"


def test_requests_with_no_key_keep_their_order_through_a_refusal(make_cluster):
    node = make_cluster(shards=1, replicas=0, maxmemory="8mb").primary()
    assert node.call("SET", "fare", "old") == "OK"
    fill(node)
    write, delete = ("SET", "fare", "new"), ("DEL", "fare")
    scripted = lambda command: ("EVAL", "return redis.call(unpack(ARGV))", 0, *command)  # noqa: E731
    with node.connect() as client:
        for requests in [scripted(write), delete], [write, scripted(delete)], [write, ("FLUSHALL",)]:
            assert codes_of_pipeline(node, client, requests) == ["OOM", "OOM"], requests
        assert codes_of_pipeline(node, client, [write, ("KEYS", "f*")]) == ["OOM", ["fare"]]
        assert client.call("FLUSHALL") == "OK"


def test_nothing_overtakes_a_transaction_that_is_refused_for_its_message(make_cluster):
    node = make_cluster(shards=1, replicas=0, maxmemory="8mb").primary()
    assert node.call("RPUSH", "jobs", "first", "second") == 2
    fill(node)
    pop, publish = ("LPOP", "jobs"), ("PUBLISH", "taken", 1)
    for queued in [pop, publish], [publish, pop]:
        with node.connect() as client:
            requests = [("SET", "other", 1), ("MULTI",), *queued, ("EXEC",), pop]
            assert codes_of_pipeline(node, client, requests)[-2:] == ["EXECABORT", "TRYAGAIN"], queued
