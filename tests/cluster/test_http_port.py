"""The port for probes and metrics, which needs no certificate or login."""

import contextlib
import socket

import pytest
from harness import quorate, wait_until
from test_certificates import issue
from test_monitoring import get, scrape


def exchange(port, *parts, host="127.0.0.1"):
    with socket.create_connection((host, port), 30) as connection:
        for part in parts:
            connection.sendall(part)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile(newline="").read()


def test_probes_and_metrics_need_no_certificate_or_login(make_cluster, ports, folder):
    issue(folder, "root", authority=True)
    files = issue(folder, "node", "root") | {"tls_ca_file": folder / "root.pem"}
    env = {f"QUORATE_{name.upper()}": str(path) for name, path in files.items()} | {
        "QUORATE_PASSWORD": "word"
    }
    of_node = ports.take(2)
    of_gateway = of_node + 1
    cluster = make_cluster(1, 0, env=env, start=False, tls="all", tls_auth_clients="yes", http_port=of_node)
    (node,) = cluster.nodes
    node.start(wait=False)
    listening = {name.replace("tls", "listen"): path for name, path in files.items()}
    gateway = cluster.add_gateway(start=False, http_port=of_gateway, **listening)
    gateway.env = env
    gateway.start(wait=False)
    wait_until(lambda: get(of_node, "/live") == get(of_gateway, "/live") == (200, "live\n"))
    assert get(of_node, "/ready") == (503, "in no cluster\n")
    assert get(of_gateway, "/ready") == (503, "not in touch with the cluster\n")

    quorate("create", "--replicas", 0, node.address, env=env)
    wait_until(lambda: get(of_node, "/ready") == get(of_gateway, "/ready") == (200, "ready\n"))
    assert "quorate_primary 1" in get(of_node, "/metrics")[1]
    assert "quorate_gateway_info{" in get(of_gateway, "/metrics")[1]
    for port in of_node, of_gateway:
        assert {get(port, path)[0] for path in ("/", "/status", "/events", "/slow")} == {404}
        assert exchange(port, b"HEAD /live HTTP/1.1\r\n", b"\r\n").endswith("close\r\n\r\n")
        for other in b"*1\r\n$4\r\nPING\r\n", b"GET key\r\n", b"GET /" + b"a" * 100_000:
            assert exchange(port, other).startswith("HTTP/1.1 400")


def test_silent_connections_keep_no_probe_out(make_cluster, ports):
    port = ports.take()
    make_cluster(1, 0, http_port=port)
    with contextlib.ExitStack() as stack:
        silent = [stack.enter_context(socket.create_connection(("127.0.0.1", port), 30)) for _ in range(200)]
        assert exchange(port, b"GET /ready HTTP/1.0\r\n\r\n").startswith("HTTP/1.1 200")
        assert {connection.recv(1) for connection in silent[:100]} == {b""}
        silent[-1].sendall(b"GET /live HTTP/1.0\r\n\r\n")
        assert silent[-1].recv(12) == b"HTTP/1.1 200"


def test_a_gateway_that_takes_over_keeps_or_moves_the_port(make_cluster, ports):
    cluster, port = make_cluster(1, 0), ports.take(2)
    request = b"GET /metrics HTTP/1.0\r\n\r\n"
    gateway = cluster.add_gateway(http_port=port, http_bind="127.0.0.2")
    with pytest.raises(ConnectionRefusedError):
        exchange(port, request)
    for wanted in port, port + 1:
        old, gateway = gateway, gateway.start_successor(cluster, http_port=wanted)
        assert old.wait_down() == 0
        assert "quorate_gateway_info{" in exchange(wanted, request, host="127.0.0.2")
        assert gateway.call("SET", "key", 1) == "OK"
    with pytest.raises(ConnectionRefusedError):
        exchange(port, request, host="127.0.0.2")


def test_a_port_with_another_use_is_refused(ports, folder):
    port = ports.take()
    node = "node", "--dir", folder / "node", "--port", port
    gateway = "gateway", "--join", f"127.0.0.1:{port + 1}", "--port", port
    for words, error in (
        ((*node, "--http-port", port), "http-port must differ"),
        ((*node, "--http-port", port + 10000), "http-port must differ"),
        ((*gateway, "--http-port", port), "--http-port must differ"),
        ((*gateway, "--http-bind", "127.0.0.2"), "--http-bind needs --http-port"),
    ):
        assert error in quorate(*words, check=False).stderr


@pytest.mark.parametrize("copy", [0, 1], ids=["primary", "replica"])
def test_a_node_that_reaches_no_other_counts_every_shard_as_down(make_cluster, copy):
    cluster = make_cluster(shards=1)
    alone = cluster.copies()[copy]
    others = [node for node in cluster.nodes if node is not alone]

    def counts():
        seen = scrape(alone.port)
        return seen["quorate_shards", "ok"], seen["quorate_shards", "down"]

    for node in others:
        node.pause()
    wait_until(lambda: counts() == (0, 1), "the shard to count as down")
    for node in others:
        node.resume()
    wait_until(lambda: counts() == (1, 0), "the shard to count as well")


def test_metrics_that_need_no_login_name_no_user(make_cluster, ports):
    port = ports.take()
    node = make_cluster(1, 0, http_port=port).primary()
    assert node.call("ACL", "SETUSER", "billing", "on", ">word", "+@all") == "OK"
    with node.connect() as link:
        assert link.call("AUTH", "billing", "word") == "OK"
        link.call("GATEWAY", "HELLO", "g", "LEVEL", 4)
        link.call("GATEWAY", "LIMIT", 1 << 17)
        link.send(("GATEWAY", "SHED", 7))
        wait_until(lambda: 'user="billing"} 7' in get(node.port, "/metrics")[1], "the count by user")
    page = get(port, "/metrics")[1]
    assert 'quorate_requests_shed_total{shard="0"} 7' in page and "billing" not in page
