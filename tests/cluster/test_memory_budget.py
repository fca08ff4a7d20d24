"""One budget covers what clients hold in the kernel too, at a node and at a gateway."""

import contextlib
import socket
import ssl

import pytest
from harness import wait_until
from harness.certificates import make_certificates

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


@pytest.mark.parametrize("through", ["node", "gateway"])
@pytest.mark.parametrize(
    "beginning", [b"\x17\x03", b"\x17\x03\x03\x40\x00" + b"x" * 16_379], ids=["header", "body"]
)
def test_unfinished_tls_records_count_for_their_clients(make_cluster, folder, through, beginning):
    files, authority = make_certificates(folder), folder / "root.pem"
    env = {"QUORATE_TLS_CA_FILE": str(authority)}
    cluster = make_cluster(1, 0, start=False, env=env, tls="all", tls_ca_file=authority, **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(1, 0)
    server = cluster.primary()
    if through == "gateway":
        listening = {"listen_cert_file": files["tls_cert_file"], "listen_key_file": files["tls_key_file"]}
        server = cluster.add_gateway(start=False, tls_ca_file=authority, **listening)
        server.tls = cluster.tls
        server.start()

    def counted():
        if through == "node":
            return int(server.info()["budget_clients"])
        return server.metric('memory_part_bytes{part="clients"}')

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(server.connect()) for _ in range(100)]
        assert all(client.call("PING") == "PONG" for client in clients)
        wait_until(lambda: counted() < 100 * 8000, "idle clients to count for little")
        for client in clients:
            socket.socket.sendall(client.socket, beginning)  # This bypasses the encryption.
        wait_until(lambda: counted() >= 100 * 20_000, "the records to count", 20)
