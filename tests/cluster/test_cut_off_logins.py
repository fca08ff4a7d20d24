"""A node that is cut off takes an operator's commands only with the cluster secret or the key in its folder."""

import base64
import subprocess
import urllib.error
import urllib.request

import pytest
from harness import wait_until
from harness.network import add_rules, in_group, private_network
from harness.node import operator_proof
from test_eligible_copies import assert_served, leave_alone
from test_live_changes import write
from test_revocation import connect_as, define

SECRET = "a secret of the whole cluster, and long enough"
ENV = {"QUORATE_PASSWORD": "root", "QUORATE_CLUSTER_SECRET": SECRET}
ADVICE = "--cluster-secret-file FILE, or run it on this node's machine"


def get(node, path, user):
    login = base64.b64encode(f"{user}:{user}".encode()).decode()
    request = urllib.request.Request(
        f"http://{node.address}{path}", headers={"Authorization": f"Basic {login}"}
    )
    try:
        with urllib.request.urlopen(request, timeout=20) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


@pytest.fixture
def away(make_cluster, folder):
    """A node that has missed the deletion of the user `gone`, and hears from no other."""
    cluster = make_cluster(shards=1, env=dict(ENV), node_timeout="200ms")
    define(cluster, folder, "gone")
    node = cluster.replicas()[0]
    assert get(node, "/metrics", "gone")[0] == 200
    node.kill()
    cluster.run("user", cluster.address, "gone", "--delete")
    for other in cluster.awake():
        other.pause()
    node.start(wait=False)
    wait_until(lambda: node.call("PING") == "PONG", "the node to listen")
    return node


def test_an_old_login_runs_no_operators_command(away):
    commands = [("QUORATE", "STATUS"), ("QUORATE", "RECOVER"), ("QUORATE", "LEAVE"), ("INFO",), ("BGSAVE",)]
    with connect_as(away, "gone") as client:
        for command in commands:
            assert ADVICE in client.call(*command), command
        challenge, _ = client.call("QUORATE", "PROVE")
        assert client.call("QUORATE", "PROVE", operator_proof("", challenge)).code == "ERR"
        assert client.call("QUORATE", "PROVE", operator_proof(SECRET, challenge)).code == "ERR"  # One try.
        assert ADVICE in client.call("QUORATE", "STATUS")
    with connect_as(away, "gone") as client, connect_as(away, "gone") as other:
        proof = operator_proof(SECRET, client.call("QUORATE", "PROVE")[0])
        other.call("QUORATE", "PROVE")
        assert other.call("QUORATE", "PROVE", proof).code == "ERR"
        assert client.call("QUORATE", "PROVE", proof) == "OK"
        assert "shards" in client.call("QUORATE", "STATUS") and ADVICE in other.call("QUORATE", "STATUS")
        assert client.call("ACL", "LIST").code == "TRYAGAIN"
    for path in "/status", "/events", "/metrics":
        status, text = get(away, path, "gone")
        assert status == 503 and ADVICE in text, path
    assert get(away, "/live", "gone") == (200, "live\n")


def test_a_second_reload_brings_back_a_node_that_missed_a_rotation(make_cluster, folder):
    secret = write(folder / "secret", SECRET)
    cluster = make_cluster(
        shards=1, env={"QUORATE_PASSWORD": "root", "QUORATE_CLUSTER_SECRET_FILE": str(secret)}
    )
    primary, missed, _ = cluster.copies()
    (missed.dir / "operator-key").unlink()  # As from another machine.
    missed.pause()
    wait_until(lambda: any(node["failed"] for node in primary.admin("STATUS")["nodes"]), "the FAIL")
    write(secret, SECRET.upper())
    cluster.run("reload", primary.address)
    missed.resume()
    wait_until(lambda: get(missed, "/ready", "") == (503, "cut off\n"), "the node to be cut off")
    with missed.connect() as client:
        wrong = operator_proof("neither of the two secrets", client.call("QUORATE", "PROVE")[0])
        assert client.call("QUORATE", "PROVE", wrong).code == "ERR"
        write(secret, "x")  # As while the file is being written.
        short = operator_proof("x", client.call("QUORATE", "PROVE")[0])
        assert client.call("QUORATE", "PROVE", short).code == "ERR"
    write(secret, SECRET.upper())
    assert "3 nodes have read" in cluster.run("reload", primary.address).stdout
    cluster.wait_healthy()


def test_an_operator_proves_the_folder_or_the_secret_and_is_told_how(away, folder):
    cluster = away.cluster
    del cluster.env["QUORATE_CLUSTER_SECRET"]

    def status(*options):
        return cluster.run("status", away.address, *options, check=False)

    key = away.dir / "operator-key"
    assert key.stat().st_mode & 0o777 == 0o600
    assert "hears from no other" in status().stdout

    key.unlink()  # As from another machine.
    refused = status()
    assert refused.returncode == 1 and ADVICE in refused.stderr and str(key) in refused.stderr
    wrong = status("--cluster-secret-file", write(folder / "wrong", SECRET.upper()))
    assert wrong.returncode == 1 and "The cluster secret is not that node's" in wrong.stderr
    assert "out of touch" in cluster.run("wait", away.address, "--timeout", 1, check=False).stderr

    secret = ["--cluster-secret-file", write(folder / "secret", SECRET + "\r\n")]
    assert "hears from no other" in status(*secret).stdout
    cluster.kill([node for node in cluster.nodes if node is not away])
    gone = cluster.gone()
    cluster.run("recover", away.address, *secret, *gone, "--yes")
    assert "down" not in {shard["state"] for shard in cluster.status()["shards"]}


def test_a_lone_primary_does_not_vouch_for_itself_while_other_copies_may_take_over(make_cluster, folder):
    with private_network():
        cluster = make_cluster(start=False, env=dict(ENV))
        for node in cluster.nodes:
            node.wrapper = in_group(node.port)
        cluster.start()
        cluster.create(3, 2)
        define(cluster, folder, "gone")
        primary, replicas, key = leave_alone(cluster, lambda node: node.pause())
        others = ",".join(str(node.port + 10000) for node in cluster.nodes if node is not primary)
        add_rules("output", f"meta skgid {primary.port} th dport {{{others}}} drop")
        add_rules("output", f"th dport {primary.port + 10000} drop")
        for node in replicas:
            node.resume()
        cluster.nodes.remove(primary)
        try:
            assert_served(cluster, replicas, key)
            add_rules("input", f"tcp dport {primary.port} reject with tcp reset")
            cluster.run("user", replicas[0].address, "gone", "--delete")
            subprocess.run(["nft", "flush", "chain", "ip", "test", "input"], check=True)
            with connect_as(primary, "gone") as client:
                assert client.call("ACL", "LIST").code == "TRYAGAIN"
                assert ADVICE in client.call("QUORATE", "STATUS")
        finally:
            cluster.nodes.append(primary)
