"""A node that is full of clients, or of their replies, still serves the others."""

import contextlib
import urllib.request

from harness import wait_until

FULL = "ERR max number of clients reached"


def test_a_full_node_keeps_connections_for_health_checks_and_tools(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, maxclients=10)
    node = cluster.nodes[0]
    with contextlib.ExitStack() as stack:
        seated = []

        def take_seat():
            client = stack.enter_context(node.connect())
            seated.extend([client] if client.call("PING") == "PONG" else [])
            return len(seated) == 10

        wait_until(take_seat, "every seat to be taken")
        with node.connect() as operator:
            assert operator.call("CLIENT", "LIST").count("\n") == 11
            crowd = [stack.enter_context(node.connect()) for _ in range(100)]
            for path in ["/live", "/ready", "/metrics"]:
                assert urllib.request.urlopen(f"http://{node.address}{path}", timeout=30).status == 200
            wait_until(
                lambda: "limit of connections" in cluster.run("status", node.address, check=False).stdout,
                "status to name the limit",
            )
            assert node.call("SET", "k", 1) == FULL
            assert {client.socket.recv(1) for client in crowd} == {b""}
            assert operator.call("CONFIG", "SET", "maxclients", 20) == "OK"
        assert node.call("SET", "k", 1) == "OK" and seated[0].call("GET", "k") == "1"


def test_clients_that_ask_for_much_and_read_nothing_hold_up_no_other_and_are_shed(make_cluster):
    node = make_cluster(shards=1, replicas=0, client_memory="4gb", hold_time="60s").nodes[0]
    with contextlib.ExitStack() as stack:
        other, *hogs = [stack.enter_context(node.connect(timeout=120)) for _ in range(41)]
        assert other.call("SET", "big", "x" * 20_000_000) == "OK"
        assert {hog.call("PING") for hog in hogs} == {"PONG"}
        node.pause()
        for hog in hogs:
            hog.send(("GET", "big"))
        node.resume()
        served = other.call("INFO", "commandstats").partition("cmdstat_get:calls=")[2].partition(",")[0]
        assert int(served or 0) < 30
        wait_until(lambda: int(node.info()["evicted_clients"]) >= 20, "the hogs to be closed")
