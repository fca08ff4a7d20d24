"""A migration reaches each server of a side as its clients do, and gives up on one that does not answer."""

import subprocess
from types import SimpleNamespace

from harness import wait_until
from migrations import both_ways, ready


def test_a_replica_that_closes_each_new_connection_is_only_a_problem(make_peers, make_cluster, follow):
    (primary, replica), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    with replica.connect() as last:
        assert last.call("CONFIG", "SET", "maxclients", 1) == "OK"
        migration = follow([primary], ours)
        migration.wait_for("out of reach")
        assert last.call("CONFIG", "SET", "maxclients", 100) == "OK"
    migration.wait_for("Ready")
    migration.finish()


@both_ways
def test_a_cluster_whose_certificates_have_only_host_names(
    make_peers, make_cluster, follow, folder, ports, inward
):
    certificate, key, first = folder / "peer.pem", folder / "peer.key", ports.take(2)
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=DNS:localhost"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    settings = {"tls_cert_file": certificate, "tls_key_file": key, "tls_auth_clients": "no"}
    settings |= {"cluster_announce_hostname": "localhost", "cluster_preferred_endpoint_type": "hostname"}
    peers, ours = make_peers(shards=2, **settings), make_cluster(shards=1, replicas=0).nodes
    source, target = (peers[1], ours[0]) if inward else (ours[0], peers[1])
    assert source.call("SET", "a", 1) == "OK"
    for port, peer in enumerate(peers, first):
        assert peer.call("CONFIG", "SET", "tls-port", port, "cluster-announce-port", port) == "OK"
    for peer, port in zip(peers, (first + 1, first), strict=True):
        wait_until(lambda peer=peer, port=port: f":{port}@" in peer.call("CLUSTER", "NODES"), "the new ports")
    secure = [SimpleNamespace(address=f"localhost:{first}")]
    sides = (secure, ours, "--from-tls-ca-file") if inward else (ours, secure, "--to-tls-ca-file")
    ready(follow, *sides, str(certificate)).finish()
    assert target.call("GET", "a") == "1"
