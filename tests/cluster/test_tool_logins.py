"""The tools send no password in the clear to a node that wants TLS, and find such nodes from a plain gateway."""

import contextlib
import socket
import ssl
import threading

import pytest
from harness import quorate, wait_until
from test_certificates import issue

PASSWORD = "a-password-to-keep"


@pytest.fixture
def secure_cluster(make_cluster, folder):
    issue(folder, "root", authority=True)
    files, authority = issue(folder, "node", "root"), folder / "root.pem"
    env = {"QUORATE_TLS_CA_FILE": str(authority), "QUORATE_PASSWORD": PASSWORD}
    cluster = make_cluster(2, 0, start=False, env=env, tls="all", tls_ca_file=authority, **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(2, 0)
    return cluster


def gateway_of(cluster):
    gateway = cluster.add_gateway(start=False)
    gateway.env = cluster.env
    gateway.start()
    return gateway


@contextlib.contextmanager
def listening_in_place_of(node):
    """Gives a list of what is sent to the node's address. Like a node with TLS, it hangs up on plain text."""
    node.kill()
    heard = []

    def listen():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as connection:
                    heard.append(connection.recv(65536))

    with socket.create_server((node.host, node.port)) as listener:
        thread = threading.Thread(target=listen)
        thread.start()
        try:
            yield heard
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()


def test_no_password_goes_in_the_clear(secure_cluster):
    gateway, node = gateway_of(secure_cluster), secure_cluster.nodes[1]
    careless = {"QUORATE_PASSWORD": PASSWORD}
    for command, *rest in (["set", "maxclients", 500], ["user", "ann", "on"], ["reload"], ["hotkeys"]):
        done = quorate(command, gateway.address, *rest, env=careless, check=False)
        assert done.returncode == 1 and "QUORATE_TLS_CA_FILE" in done.stderr, done
    with listening_in_place_of(node) as heard:
        quorate("status", node.address, env=careless, check=False)
        quorate("set", gateway.address, env=careless, check=False)
        by_tools = len(heard)
        assert any(message.startswith(b"*") for message in heard)
        gateway.kill()
        gateway.env, gateway.seeds = careless, [node.address]
        gateway.start(wait=False)
        wait_until(
            lambda: any(message.startswith(b"*") for message in heard[by_tools:]), "the gateway to call"
        )
        assert not any(PASSWORD.encode() in message for message in heard)


def test_a_plain_gateway_on_this_machine_leads_to_nodes_with_tls(secure_cluster, folder):
    cluster, gateway = secure_cluster, gateway_of(secure_cluster)
    assert "on all 2 nodes" in cluster.run("set", gateway.address, "maxclients", 500).stdout
    assert "on all 2 nodes" in cluster.run("user", gateway.address, "ann", "on").stdout
    assert "2 nodes have read" in cluster.run("reload", gateway.address).stdout
    cluster.run("backup", gateway.address, folder / "backup")
    cluster.run("restore", gateway.address, folder / "backup", "--yes")

    def hot():
        with gateway.connect() as connection:
            connection.pipeline([("SET", "busy", 1)] * 2000)
        return "busy" in cluster.run("hotkeys", gateway.address).stdout

    wait_until(hot, "the hot key")
