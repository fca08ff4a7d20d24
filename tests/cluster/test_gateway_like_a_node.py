"""Small things that a gateway must do as a node does."""

import contextlib
import signal
import socket
import time

import pytest
from harness import Connection, key_slot, wait_until


def test_blocked_clients_keep_their_order_when_their_commands_are_sent_again(make_cluster):
    cluster = make_cluster(shards=1)
    gateways, primary = [cluster.add_gateway() for _ in range(2)], cluster.primary()

    def await_blocked(node, count):
        wait_until(lambda: node.info()["blocked_clients"] == str(count), f"{count} blocked clients")

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateways[n % 2].connect()) for n in range(4)]
        for count, client in enumerate(clients, 1):
            client.send(("BLPOP", "q", 0))
            await_blocked(primary, count)
        # The node times the first one out, as it does every 20 s.
        blocked = [line for line in primary.call("CLIENT", "LIST").splitlines() if "flags=b" in line]
        assert primary.call("CLIENT", "UNBLOCK", blocked[0].split()[0].removeprefix("id=")) == 1
        await_blocked(primary, 4)
        heir = cluster.replicas()[0]
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        await_blocked(heir, 4)
        assert heir.call("RPUSH", "q", *range(4)) == 4
        assert [client.read()[1] for client in clients] == ["0", "1", "2", "3"]


def test_a_request_that_needs_a_new_link_is_served_long_after_a_half_close(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.add_gateway(hold_time=60).connect() as client:
        assert client.call("SET", "k", 0) == "OK"
        cluster.nodes[0].pause()
        client.send(("EVAL", "return 1", 0), ("WATCH", "k"), ("MULTI",), ("INCR", "k"), ("EXEC",))
        client.send(("QUORATE", "STATUS"))  # It takes a private link.
        client.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.4)
        cluster.nodes[0].resume()
        assert [client.read() for _ in range(5)][1:] == ["OK", "OK", "QUEUED", [1]]
        assert "protocol_level" in client.read()


def test_a_stopping_gateway_waits_for_replies_that_are_still_in_the_kernel(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(hold_time=60)
    with gateway.connect() as client:
        assert client.call("SET", "large", "x" * 2000) == "OK"
        client.send(*[("GET", "large"), ("INCR", "n")] * 200)
        wait_until(lambda: gateway.call("GET", "n") == "200", "the writes")
        gateway.signal(signal.SIGTERM)
        time.sleep(1.5)  # Longer than it lingers.
        client.send(("PING",))
        assert [client.read() for _ in range(400)][-1] == 200
    assert gateway.wait_down() == 0


def test_resp3_messages_do_not_wait_behind_a_blocking_command(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.add_gateway().connect() as client:
        assert client.call("HELLO", 3) and client.call("SUBSCRIBE", "news")
        client.send(("BLPOP", "q", 0))
        wait_until(lambda: cluster.primary().info()["blocked_clients"] == "1", "the wait")
        assert cluster.call("PUBLISH", "news", "a") == 1 and client.read() == ["message", "news", "a"]
        assert cluster.call("RPUSH", "q", "job") == 1 and client.read() == ["q", "job"]


def test_resp3_messages_wait_only_for_the_commands_before_a_blocking_one(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    slow, healthy = cluster.primary(0), cluster.primary(1)
    counter, queue = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        assert client.call("HELLO", 3) and client.call("SSUBSCRIBE", queue)
        slow.pause()
        client.send(("INCR", counter), ("BLPOP", queue, 0))
        wait_until(lambda: healthy.info()["blocked_clients"] == "1", "the wait")
        assert healthy.call("SPUBLISH", queue, "a") == 1
        slow.resume()
        assert [client.read(), client.read()] == [1, ["smessage", queue, "a"]]


def test_a_node_does_not_close_a_gateways_idle_link(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, idle_timeout="1s")
    with cluster.add_gateway().connect() as client:
        assert client.call("WATCH", "k") == "OK"
        listing = cluster.primary().call("CLIENT", "LIST").splitlines()
        (link,) = (line.split()[0] for line in listing if "cmd=gateway|watch" in line)
        with cluster.primary().connect() as idle, pytest.raises(ConnectionError):
            idle.read()
        assert link in cluster.primary().call("CLIENT", "LIST").split()
        assert client.pipeline([("MULTI",), ("INCR", "k"), ("EXEC",)])[-1] == [1]


def test_a_login_is_carried_through_a_restart_that_outlasts_the_hold_time(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, env={"QUORATE_PASSWORD": "secret"})
    gateway = cluster.add_gateway(hold_time=0.2, doubt_time=60)
    cluster.stop()
    with Connection(gateway.host, gateway.port) as client:
        client.send(("AUTH", "secret"))
        time.sleep(1)
        cluster.start()
        assert client.read() == "OK"


def test_a_wait_that_need_not_wait_is_answered_after_a_half_close(make_cluster):
    with make_cluster(shards=1, replicas=1, spares=1).add_gateway().connect() as client:
        client.send(("RPUSH", "q", "job"), ("WAIT", 1, 1000), ("LPOP", "q"))
        client.socket.shutdown(socket.SHUT_WR)
        assert [client.read() for _ in range(3)] == [1, 1, "job"]


def test_a_client_that_waits_for_replicas_is_not_read_without_bound(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(memory=16)
    with gateway.connect(1) as client:
        client.send(("WAIT", 1, 0))
        with pytest.raises(TimeoutError):
            client.socket.sendall(b"PING\r\n" * 10_000_000)
    assert gateway.metric("clients_closed_for_memory_total") == 0


def test_client_list_takes_a_nodes_filters(make_cluster):
    cluster = make_cluster(1, 0)
    for server in cluster.primary(), cluster.add_gateway():
        with server.connect() as client, server.connect() as subscriber:
            assert client.call("CLIENT", "SETNAME", "a") == subscriber.call("CLIENT", "SETNAME", "b") == "OK"
            ids = [each.call("CLIENT", "ID") for each in (client, subscriber)]
            assert subscriber.call("SUBSCRIBE", "news")
            for words, names in [
                ((), "ab"),
                (("TYPE", "pubsub"), "b"),
                (("NAME", "a", "USER", "default"), "a"),
                (("SKIPME", "yes"), "b"),
                (("ID", ids[0]), "a"),
                (("MAXAGE", 1000), ""),
            ]:
                listed = client.call("CLIENT", "LIST", "ID", *ids, *words).splitlines()
                assert "".join(line.split(" name=")[1][0] for line in listed) == names
            assert client.call("CLIENT", "LIST", "TYPE", "odd") == "ERR Unknown client type 'odd'"


def test_exec_with_an_argument_ends_the_transaction_and_its_watch(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    script = [("EXEC", 1), ("WATCH", "k"), ("SET", "k", 1), ("MULTI",), ("INCR", "k"), ("EXEC", 1)]
    script += [("MULTI",), ("INCR", "k"), ("EXEC",)]
    with cluster.add_gateway().connect() as client, cluster.primary().connect() as direct:
        replies = client.pipeline(script)
        assert (
            replies == direct.pipeline(script) and replies[5].startswith("EXECABORT") and replies[-1] == [2]
        )


def test_a_publish_counts_the_subscribers_of_a_slow_hub(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    channel, hub = "news", cluster.primary(0)
    with cluster.add_gateway().connect() as publisher, hub.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", channel)[2] == 1
        wait_until(lambda: publisher.call("PUBLISH", channel, "first") == 1, "the hub's count")
        hub.pause()
        publisher.send(("PUBLISH", channel, "second"))
        time.sleep(0.5)
        hub.resume()
        assert publisher.read() == 1


@pytest.mark.parametrize("protocol", [2, 3])
def test_a_publish_in_a_transaction_counts_the_subscribers_of_all_shards(make_cluster, protocol):
    gateway, names = make_cluster(replicas=1).add_gateway(), [f"room{n}" for n in range(30)]
    with gateway.connect() as subscriber, gateway.connect() as by_pattern, gateway.connect() as client:

        def transact(*commands):
            return client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]

        client.call("HELLO", protocol)
        subscriber.pipeline([("SUBSCRIBE", name) for name in names])
        for name in names:
            assert transact(("SET", f"k{name}", 1), ("PUBLISH", name, "x")) == ["OK", 1]
            assert subscriber.read() == ["message", name, "x"]
        by_pattern.call("PSUBSCRIBE", "room?")
        messages = [("publish", name, "y") for name in [*names, "empty"] * 2]
        counts = ([2] * 10 + [1] * 20 + [0]) * 2
        assert transact(*messages) == counts
        for key in "abc":
            assert client.call("WATCH", key) == "OK"
            assert transact(("INCRBY", key, 7), *messages, ("EVAL", "return {5}", 0)) == [7, *counts, [5]]
            assert client.call("WATCH", key) == gateway.call("SET", key, 0) == "OK"
            assert transact(("INCR", key), *messages) is None


def test_a_transaction_that_publishes_succeeds_beside_a_silent_hub(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    channel = next(name for n in range(99) if key_slot(name := f"room{n}") % 8 >= 4)
    transaction = [("MULTI",), ("INCR", cluster.key(0)), ("PUBLISH", channel, "x"), ("EXEC",)]
    with cluster.add_gateway().connect() as client:
        assert client.pipeline(transaction)[-1] == [1, 0]
        cluster.primary(1).pause()
        began = time.monotonic()
        assert [client.pipeline(transaction)[-1] for _ in range(20)] == [[n, 0] for n in range(2, 22)]
        assert time.monotonic() < began + 8


def test_a_subscriber_to_notifications_counts_once(make_cluster):
    gateway = make_cluster(replicas=0).add_gateway()
    with gateway.connect() as subscriber:
        for channel in "__keyevent@0__:expired", "__keyspace@0__:k":
            assert subscriber.call("SUBSCRIBE", channel)[0] == "subscribe"
            assert gateway.call("PUBSUB", "NUMSUB", channel) == [channel, 1]


def test_a_gateway_takes_as_many_arguments_as_a_node(make_cluster):
    cluster, most = make_cluster(shards=1, replicas=0), 1 << 20
    for key, server in ("a", cluster.primary()), ("b", cluster.add_gateway()):
        with server.connect(timeout=120) as client:
            head = f"*{most}\r\n$5\r\nRPUSH\r\n$1\r\n{key}\r\n"
            client.socket.sendall(head.encode() + b"$1\r\nx\r\n" * (most - 2))
            assert client.read() == most - 2
            client.socket.sendall(f"*{most + 1}\r\n".encode())
            assert "Protocol error" in client.read()
