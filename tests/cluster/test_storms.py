"""A storm of TLS clients holds up neither a new client nor a connected one, once its clients have left."""

import contextlib
import socket
import ssl
import struct
import time

import pytest
from test_certificates import issue

CROWD = 900


def hello_of(context):
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    return outgoing.read()


@pytest.fixture(params=["node", "gateway"])
def server(request, make_cluster, folder):
    issue(folder, "root", authority=True)
    files, trust = issue(folder, "node", "root"), ssl.create_default_context(cafile=folder / "root.pem")
    trust.set_ecdh_curve("secp384r1")  # A costly one.
    if request.param == "node":
        cluster = make_cluster(shards=0, start=False)
        cluster.tls = trust
        return cluster.add_node(tls="clients", **files | {"tls_ca_file": folder / "root.pem"})
    listening = {"listen_cert_file": files["tls_cert_file"], "listen_key_file": files["tls_key_file"]}
    gateway = make_cluster(shards=1, replicas=0).add_gateway(start=False, **listening)
    gateway.tls = trust
    gateway.start()
    return gateway


def test_no_handshake_is_computed_for_a_client_that_has_left(server):
    hello, clock = hello_of(server.access()[1]), ~server.pid << 3 | 2

    def cost_of_a_crowd(leaves):
        with contextlib.ExitStack() as stack:
            server.pause()
            crowd = [
                stack.enter_context(socket.create_connection((server.host, server.port), 60))
                for _ in range(CROWD)
            ]
            for client in crowd:
                client.sendall(hello)
            if leaves:
                stack.close()
            before = time.clock_gettime(clock)
            server.resume()
            assert leaves or all(client.recv(1) for client in crowd)
            assert server.call("PING") == "PONG"
            return time.clock_gettime(clock) - before

    assert cost_of_a_crowd(leaves=True) < cost_of_a_crowd(leaves=False) / 3


def test_the_latest_hellos_are_answered_first(server):
    """In their order, each client of a storm would be answered only as it gives up."""

    def answered_ago(client):
        last_data_received = 52  # In struct tcp_info.
        return struct.unpack_from(
            "I", client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 64), last_data_received
        )

    hello = hello_of(server.access()[1])
    with contextlib.ExitStack() as stack:
        server.pause()
        crowd = [
            stack.enter_context(socket.create_connection((server.host, server.port), 60))
            for _ in range(CROWD)
        ]
        for client in crowd:
            client.sendall(hello)
        server.resume()
        assert all(client.recv(1) for client in crowd)
        assert answered_ago(crowd[-1]) > sorted(map(answered_ago, crowd))[CROWD // 2]


def test_a_request_that_follows_its_handshake_at_once_is_served_though_input_ends(server):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = server.access()[1].wrap_bio(incoming, outgoing, server_hostname=server.host)
    text = b"x" * 2_000_000
    with socket.create_connection((server.host, server.port), 60) as wire:

        def finish(step):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return step()
                if outgoing.pending:
                    wire.sendall(outgoing.read())
                incoming.write(wire.recv(65536) or pytest.fail("closed"))

        finish(tls.do_handshake)
        bulk = b"$%d\r\n%b\r\n" % (len(text), text)
        tls.write(b"*2\r\n$4\r\nECHO\r\n" + bulk)
        wire.sendall(outgoing.read())
        wire.shutdown(socket.SHUT_WR)
        reply = b""
        while len(reply) < len(bulk):
            reply += finish(lambda: tls.read(65536))
        assert reply == bulk
