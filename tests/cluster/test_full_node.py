"""A node at maxclients still serves health checks and operators."""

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
            cluster.run("status", node.address)
            assert node.call("SET", "k", 1) == FULL
            assert {client.read() for client in crowd} == {FULL}
            assert operator.call("CONFIG", "SET", "maxclients", 20) == "OK"
        assert node.call("SET", "k", 1) == "OK" and seated[0].call("GET", "k") == "1"
