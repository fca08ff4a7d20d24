"""One budget covers what clients hold in the kernel too, at a node and at a gateway."""

import contextlib

import pytest
from harness import wait_until

TOTAL = 256 << 20


@pytest.mark.parametrize("through", ["node", "gateway"])
def test_clients_whose_sockets_fill_the_memory_are_closed(make_cluster, in_container, through):
    """Each client's replies fit its socket, so the server's own buffers stay empty."""
    cluster = make_cluster(shards=1, replicas=0, start=False, client_memory="4gb")
    (node,) = cluster.nodes
    if through == "node":
        node.wrapper = in_container(TOTAL)
    cluster.start()
    cluster.create(1, 0)
    server = node if through == "node" else cluster.add_gateway(memory=TOTAL >> 20)
    assert cluster.call("SET", "key", "x" * 100_000) == "OK"

    def closed():
        if through == "node":
            return int(node.info()["evicted_clients"])
        return server.metric("clients_closed_for_memory_total")

    with contextlib.ExitStack() as stack:
        bystander = stack.enter_context(server.connect())
        for _ in range(400):
            stack.enter_context(server.connect()).send(*[("GET", "key")] * 10)
        wait_until(closed, "a client to be closed", 120)
        assert bystander.call("PING") == "PONG"
    wait_until(lambda: server.call("SET", "more", 1) == "OK", "a write")
    if through == "node":
        info = node.info()
        assert int(info["budget_total"]) == TOTAL and int(info["budget_data"]) >= 100_000
    else:
        assert server.metric("memory_budget_bytes") == TOTAL
