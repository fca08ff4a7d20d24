"""A node's doors: where it listens, its secrets, and TLS."""

import json
import socket
import ssl
import subprocess

import pytest
from harness import Connection, quorate, wait_until

SECRETS = {"QUORATE_CLUSTER_SECRET": "the-cluster-secret-value", "QUORATE_PASSWORD": "the-password-value"}


def test_only_loopback_is_open_without_secrets(folder, ports):
    for env in ({}, {"QUORATE_PASSWORD": "p"}, {"QUORATE_CLUSTER_SECRET": "s" * 20}):
        done = quorate(
            "node", "--dir", folder, "--port", ports.take(), "--bind", "0.0.0.0", env=env, check=False
        )
        assert done.returncode == 1 and "needs a cluster secret" in done.stderr


def test_secrets_are_needed_and_never_shown(make_cluster):
    cluster = make_cluster(shards=1, env=SECRETS, slowlog_log_slower_than=0)
    node = cluster.primary()
    with Connection(node.host, node.port) as stranger:
        assert stranger.call("GET", "k").code == stranger.call("QUORATE", "STATUS").code == "NOAUTH"
        assert stranger.call("AUTH", "guess").code == "WRONGPASS"
        assert stranger.pipeline([("AUTH", cluster.password), ("SET", "k", "x" * 100_000)]) == ["OK", "OK"]
    shown = [
        node.call(*command)
        for command in (["INFO", "ALL"], ["CONFIG", "GET", "*"], ["SLOWLOG", "GET", -1], ["CLIENT", "LIST"])
    ]
    assert all(shown) and "(redacted)" in json.dumps(shown)
    assert not any(secret in json.dumps(shown) + node.log() for secret in SECRETS.values())


def test_a_node_with_another_secret_is_not_heard(make_cluster):
    cluster = make_cluster(shards=1, env=SECRETS)
    seed, stranger = cluster.nodes[0], cluster.add_node(start=False)
    stranger.env = {"QUORATE_CLUSTER_SECRET": "another-cluster-secret"}
    stranger.start()
    wait_until(
        lambda: any(node.info()["bus_datagrams_rejected"] != "0" for node in cluster.nodes), "a rejection"
    )
    assert len(seed.admin("STATUS")["nodes"]) == 3 and stranger.admin("NODE")["cluster"] is None
    with socket.create_connection((seed.host, seed.port + 10000)) as link:
        link.sendall(b"x" * 32)
        assert link.recv(100) == b""
    assert seed.info()["links_rejected"] == "1"


def certificate(folder, name, issuer=None):
    """Makes NAME.pem and NAME.key, for 127.0.0.1."""
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
    command += f" -keyout {name}.key -out {name}.pem -addext subjectAltName=IP:127.0.0.1"
    if issuer:
        command += f" -CA {issuer}.pem -CAkey {issuer}.key"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.pem", folder / f"{name}.key"


@pytest.mark.parametrize("io", ["epoll", "auto"])
def test_tls_covers_clients_and_replication(make_cluster, folder, io):
    authority, _ = certificate(folder, "authority")
    cert, key = certificate(folder, "node", "authority")
    files = {"tls_cert_file": cert, "tls_key_file": key, "tls_ca_file": authority}
    cluster = make_cluster(shards=1, start=False, io=io, tls="all", tls_auth_clients="yes", **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.tls.load_cert_chain(cert, key)
    cluster.start()
    cluster.nodes[0].admin("CREATE", replicas=2, nodes=[node.admin("NODE") for node in cluster.nodes])
    cluster.wait_healthy()
    primary, value = cluster.primary(), "".join(f"{n:08}" for n in range(1_000_000))
    assert cluster.call("SET", "k", value) == "OK"

    untrusted = ssl.create_default_context(cafile=authority)
    untrusted.load_cert_chain(*certificate(folder, "other"))
    for context in (None, ssl.create_default_context(cafile=authority), untrusted):
        with (
            pytest.raises((OSError, KeyError)),
            Connection(primary.host, primary.port, tls=context) as client,
        ):
            client.call("PING")

    primary.kill()
    assert cluster.call("GET", "k") == value


@pytest.mark.parametrize("io", ["epoll", "auto"])
def test_tls_closes_cleanly_from_either_side(make_cluster, folder, io):
    cert, key = certificate(folder, "node")
    files = {"tls_cert_file": cert, "tls_key_file": key, "tls_ca_file": cert}
    cluster = make_cluster(shards=1, replicas=0, start=False, io=io, tls="clients", **files)
    cluster.tls = ssl.create_default_context(cafile=cert)
    cluster.tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    cluster.start()
    node = cluster.nodes[0]
    with Connection(node.host, node.port, tls=cluster.tls) as client:
        assert client.call("PING") == "PONG"
        assert client.socket.unwrap().recv(1) == b""  # It waits for the node's own notice.
    with Connection(node.host, node.port, tls=cluster.tls) as client:
        client.socket.suppress_ragged_eofs = False
        assert client.call("QUIT") == "OK" and client.socket.recv(1) == b""


def test_a_key_of_another_kind_than_the_certificate_is_refused(folder, ports):
    cert, key = certificate(folder, "node")
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
    files = ["--tls-cert-file", cert, "--tls-key-file", key, "--tls-ca-file", cert]
    done = quorate("node", "--dir", folder / "n", "--port", ports.take(), "--tls", "all", *files, check=False)
    assert done.returncode == 1 and f"matching {key}" in done.stderr
