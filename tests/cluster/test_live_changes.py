"""The runbooks of docs/live-changes.md."""

import contextlib
import ssl

import pytest
from harness import Connection, Error, wait_until
from test_certificates import issue


def setting(node, name):
    return node.call("CONFIG", "GET", name)[1]


def logs_in(node, user, password):
    with Connection(node.host, node.port, 30, None, node.cluster.tls) as connection:
        return connection.call("AUTH", user, password) == "OK"


def write(path, text):
    path.with_suffix(".new").write_text(text)
    return path.with_suffix(".new").rename(path)


def refusal(cluster, *arguments):
    done = cluster.run(*arguments, check=False)
    assert done.returncode != 0, done.stdout
    return done.stderr


def test_a_setting_reaches_every_node_and_outlasts_restarts(make_cluster):
    cluster = make_cluster(shards=2, maxclients=500)
    away = cluster.replicas(0)[0]
    away.kill()
    assert "on 5 of 6 nodes" in cluster.run("set", cluster.address, "MaxClients", 700).stdout
    assert {setting(node, "maxclients") for node in cluster.awake()} == {"700"}
    away.start()
    newcomer = cluster.add_node()
    wait_until(lambda: setting(away, "maxclients") == setting(newcomer, "maxclients") == "700")

    cluster.run("set", cluster.address, "maxmemory", "100mb")
    cluster.kill()
    newcomer.start()  # Alone, it has only its own folder to go by.
    assert (setting(newcomer, "maxclients"), setting(newcomer, "maxmemory")) == ("700", str(100 << 20))
    assert "takes a majority. Nothing was changed" in refusal(
        cluster, "set", newcomer.address, "maxclients", 9
    )
    cluster.start([node for node in cluster.nodes if node not in (away, newcomer)])

    # A node that missed the reset must not bring the value back.
    cluster.run("set", cluster.address, "maxclients", "--reset")
    away.start()
    wait_until(lambda: {setting(node, "maxclients") for node in cluster.nodes} == {"500"})
    assert cluster.run("set", cluster.address).stdout.split() == ["SETTING", "VALUE", "maxmemory", "100mb"]


def test_a_node_that_was_frozen_learns_a_setting(make_cluster):
    cluster = make_cluster(shards=1, spares=1)
    frozen = next(node for node in cluster.nodes if node not in cluster.copies())
    frozen.pause()
    cluster.run("set", cluster.address, "hold-time", "900ms")
    frozen.resume()
    wait_until(lambda: setting(frozen, "hold-time") == "900")


def test_a_bad_change_is_refused_and_changes_nothing(make_cluster):
    cluster = make_cluster(shards=1)
    for arguments, why in [
        (["set", "maxmemroy", "1gb"], "the nearest is 'maxmemory'"),
        (["set", "maxmemory", "lots"], "must be a size"),
        (["set", "port", "1"], "read only at start"),
        (["set", "maxmemory"], "either its value or --reset"),
        (["user", "app", "on +nonsense"], "Unknown command"),
        (["user", "app", "on >secret"], "--add-password-file"),
        (["user", "default", "--delete"], "cannot be removed"),
        (["user", "default", "off"], "lock you out"),
        (["user", "default", "--", "-acl"], "lock you out"),
        (["user", "default", "resetpass"], "lock out the password"),
    ]:
        assert why in refusal(cluster, arguments[0], cluster.address, *arguments[1:]), arguments
    assert all(node.call("CONFIG", "SHARED") == node.call("ACL", "SHARED") == [] for node in cluster.nodes)


def test_a_user_is_defined_changed_and_deleted_on_every_node(make_cluster, folder):
    acl = write(
        folder / "acl",
        "user filed on >filed ~* +@all\nuser operator on >operator +@admin +@connection +quorate -acl\n",
    )
    cluster = make_cluster(shards=1, env={"QUORATE_PASSWORD": "root"}, acl_file=acl)
    primary, away, _ = cluster.copies()
    assert primary.call("ACL", "SETUSER", "local", "on", ">local") == "OK"
    away.kill()
    cluster.run(
        "user",
        cluster.address,
        "trips",
        "on ~trip:* +@all -@dangerous",
        "--add-password-file",
        write(folder / "p", "two words\n"),
    )
    cluster.run("user", cluster.address, "trips", "--", "-del")
    cluster.run("user", cluster.address, "filed", "--delete")
    assert logs_in(primary, "local", "local")
    away.start()
    wait_until(lambda: logs_in(away, "trips", "two words") and not logs_in(away, "filed", "filed"))
    cluster.wait_healthy()
    for node in cluster.nodes:
        assert node.call("ACL", "LOAD") == "OK"
        assert logs_in(node, "trips", "two words") and not logs_in(node, "filed", "filed")
        assert b"two words" not in b"".join(file.read_bytes() for file in node.dir.glob("shared.*"))
        assert "two words" not in node.log()

    with cluster.primary().connect() as connection:
        assert connection.call("AUTH", "trips", "two words") == connection.call("SET", "trip:1", 1) == "OK"
        assert connection.call("SET", "fare:1", 1).code == connection.call("DEL", "trip:1").code == "NOPERM"
        assert connection.call("AUTH", "operator", "operator") == "OK"
        assert connection.call("ACL", "SHARE", "operator", 9, "SET", "on", "+@all").code == "NOPERM"
    cluster.run("user", cluster.address, "filed", "--reset")
    cluster.run("user", cluster.address, "trips", "--reset")
    assert all(
        logs_in(node, "filed", "filed") and not logs_in(node, "trips", "two words") for node in cluster.nodes
    )


def test_whoever_may_not_change_one_node_may_not_change_them_all(make_cluster):
    with make_cluster(shards=1, replicas=0).primary().connect() as client:
        client.call(
            "ACL", "SETUSER", "ops", "on", ">ops", "+@admin", "-acl|setuser", "-acl|list", "-config|set"
        )
        assert client.call("AUTH", "ops", "ops") == "OK"
        for line in (
            "ACL SHARE ops 1 SET on nopass ~* +@all",
            "ACL SHARED",
            "CONFIG SHARE maxmemory 1 SET 1",
        ):
            assert client.call(*line.split()).startswith("NOPERM"), line


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_password_that_was_removed_gains_nothing_at_a_node_that_was_away(make_cluster, folder, fault):
    # With no password for `default`, a client whose login is refused would go on with every right.
    cluster = make_cluster(shards=1, env={"QUORATE_PASSWORD": "root"})
    old, new = write(folder / "old", "old"), write(folder / "fresh", "new")
    cluster.run("user", cluster.address, "app", "on ~* +@all", "--add-password-file", old)
    cluster.call("SET", "k", "secret")
    away, others = cluster.replicas()[0], [cluster.primary(), cluster.replicas()[1]]
    getattr(away, fault)()
    cluster.run("user", cluster.address, "app", "--add-password-file", new, "--remove-password-file", old)
    if fault == "kill":  # The others are frozen, so that the requests surely come before the news.
        for node in others:
            node.pause()
        away.start()

    attempts = [("GET", "k"), ("ACL", "SHARE", "app", 99, "SET", "on", ">old", "~*", "+@all")]
    if fault == "pause":  # These do not wait long for nodes that are frozen.
        attempts += [("ACL", "SETUSER", "backdoor", "on", "nopass", "+@all"), ("CONFIG", "GET", "dir")]
    clients = [Connection(away.host, away.port) for _ in attempts]
    for client, attempt in zip(clients, attempts):
        client.send(("AUTH", "app", "old"), ("READONLY",), attempt)
    for node in others if fault == "kill" else [away]:
        node.resume()
    for client in clients:
        with client, contextlib.suppress(ConnectionError):
            assert isinstance([client.read() for _ in range(3)][2], Error)
    wait_until(lambda: all(logs_in(node, "app", "new") for node in cluster.nodes), "the new password")
    assert not any(logs_in(node, "app", "old") for node in cluster.nodes)
    assert "backdoor" not in away.call("ACL", "USERS")


def test_an_operator_gets_into_a_node_that_comes_back_alone(make_cluster, folder):
    cluster = make_cluster(shards=1)
    password = write(folder / "p", "ops")
    cluster.run("user", cluster.address, "ops", "on +@all", "--add-password-file", password)
    for node in cluster.nodes:
        node.kill()
    node.start()
    with node.connect() as client:
        assert client.call("AUTH", "ops", "ops") == "OK"
        assert client.call("ACL", "WHOAMI") == "ops"


# A connection outlasts the mere removal of its password. It must not outlast the loss of its right, nor a
# version that the replica never saw, which may have been the user's deletion.
@pytest.mark.parametrize(("version", "keys"), [(2, "~other"), (3, "~*")])
def test_a_replica_that_missed_a_change_without_knowing_serves_no_removed_password(
    make_cluster, folder, version, keys
):
    cluster = make_cluster(shards=1)
    cluster.run(
        "user", cluster.address, "app", "on ~* +@all", "--add-password-file", write(folder / "p", "old")
    )
    cluster.call("SET", "k", "secret")
    primary, told, missed = cluster.copies()
    change = ("ACL", "SHARE", "app", version, "SET", "on", ">new", keys, "+@all")
    with Connection(missed.host, missed.port) as client:
        assert client.call("AUTH", "app", "old") == client.call("READONLY") == "OK"
        assert client.call("GET", "k") == "secret"
        told.call(*change)
        primary.call(*change)
        with contextlib.suppress(ConnectionError):
            assert isinstance(client.call("GET", "k"), Error)
    wait_until(lambda: primary.call(*change) == [0, 16383], "the primary to answer for its slots")
    assert not logs_in(missed, "app", "old")


def test_a_primary_that_cannot_save_a_user_still_admits_a_replica(make_cluster):
    cluster = make_cluster(shards=1)
    primary, away, _ = cluster.copies()
    for name in "shared.0", "shared.1":
        (primary.dir / name).unlink(missing_ok=True)
        (primary.dir / name).mkdir()
    assert "not saved" in refusal(cluster, "user", cluster.address, "app", "off")
    away.kill()
    wait_until(lambda: cluster.status()["state"] == "degraded")
    away.start()
    wait_until(lambda: cluster.status()["state"] == "ok", "the replica to be admitted")
    assert cluster.primary() is primary


def test_a_change_to_a_user_is_not_called_done_while_a_shard_may_lack_it(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    cluster.primary(2).kill()
    assert "no primary has confirmed it for slots 10922-16383" in refusal(
        cluster, "user", cluster.primary(0).address, "app", "off"
    )


def test_a_revocation_that_a_dead_shard_cannot_confirm_holds_at_the_others(make_cluster, folder):
    cluster = make_cluster(shards=3, replicas=0)
    *live, dead = (cluster.primary(shard) for shard in range(3))
    user = "user", live[0].address, "leaver"
    cluster.run(*user, "on ~* +@all", "--add-password-file", write(folder / "password", "pw"))
    assert all(logs_in(node, "leaver", "pw") for node in live)
    dead.kill()
    assert "is deleted on 2 nodes" in refusal(cluster, *user, "--delete")
    assert not any(logs_in(node, "leaver", "pw") for node in live)


@pytest.fixture
def secured(make_cluster, folder):
    """Two shards with TLS, whose nodes each have their own copy of the secret."""
    issue(folder, "root", authority=True)
    authorities = write(folder / "authorities.pem", (folder / "root.pem").read_text())
    password = write(folder / "password", "old password\n")
    env = {"QUORATE_TLS_CA_FILE": str(authorities), "QUORATE_PASSWORD_FILE": str(password)}
    cluster = make_cluster(
        shards=2, start=False, env=env, tls="all", tls_ca_file=authorities, **issue(folder, "node", "root")
    )
    cluster.password, cluster.tls = "old password", ssl.create_default_context(cafile=authorities)
    for node in cluster.nodes:
        node.settings["cluster_secret_file"] = write(folder / f"secret-{node.port}", "the old cluster secret")
    cluster.start()
    cluster.create(2, 2)
    return cluster


def assert_untroubled(cluster, traffic):
    """Nothing was refused or failed, and a node that starts from the new files is let in."""
    traffic.wait_served()
    assert traffic.finish()["errors_by_cause"] == {}
    for node in cluster.nodes:
        assert "Refused a link" not in node.log()
        assert "does not have its cluster secret" not in node.log()
        assert not any(event["kind"] == "fail" for event in node.admin("EVENTS"))
    cluster.primary().restart()
    cluster.wait_healthy()


def test_the_cluster_secret_rotates_under_load(secured, load):
    cluster, traffic = secured, load(secured)
    for node in cluster.nodes[1:]:
        write(node.settings["cluster_secret_file"], "the new cluster secret")
    assert "cluster secrets differ" in refusal(cluster, "reload", cluster.address)
    write(cluster.nodes[0].settings["cluster_secret_file"], "short")
    assert "at least 16 characters" in refusal(cluster, "reload", cluster.address)
    write(cluster.nodes[0].settings["cluster_secret_file"], "the new cluster secret")

    # A reload that is cut short leaves some nodes signing with each secret.
    fingerprint = [node.call("QUORATE", "RELOAD", "READ")[0] for node in cluster.nodes][0]
    assert isinstance(cluster.nodes[0].call("QUORATE", "RELOAD", "RETIRE", fingerprint), Error)
    assert all(node.call("QUORATE", "RELOAD", "USE", fingerprint) == "OK" for node in cluster.nodes[:3])
    assert cluster.replicas()[0].call("CLUSTER", "FAILOVER") == "OK"
    assert "6 nodes have read" in cluster.run("reload", cluster.address).stdout
    assert_untroubled(cluster, traffic)

    stale = cluster.add_node(cluster_secret_file=write(cluster.dir / "old", "the old cluster secret"))
    wait_until(lambda: "does not have its cluster secret" in cluster.nodes[0].log() + cluster.nodes[1].log())
    assert stale.admin("NODE")["cluster"] is None


def test_the_password_rotates_under_load(secured, load, folder):
    cluster, traffic = secured, load(secured)
    old, new = write(folder / "old", "old password"), write(folder / "fresh", "new password")
    cluster.run("user", cluster.address, "default", "--add-password-file", new)
    assert all(
        logs_in(node, "default", word) for node in cluster.nodes for word in ("old password", "new password")
    )
    assert "lock out" in refusal(cluster, "user", cluster.address, "default", "--remove-password-file", old)

    write(folder / "password", "new password")
    cluster.password = "new password"
    cluster.run("reload", cluster.address)
    assert all(logs_in(node, "default", "old password") for node in cluster.nodes)
    assert traffic.finish()["errors_by_cause"] == {}
    traffic = load(cluster)  # The application now has the new password.
    cluster.run("user", cluster.address, "default", "--reset")
    assert not any(logs_in(node, "default", "old password") for node in cluster.nodes)
    assert_untroubled(cluster, traffic)


def test_the_authority_and_certificates_rotate_under_load(secured, load, folder):
    cluster = secured

    def loaded_by_all(change):
        counts = [node.log().count("Loaded the changed TLS files") for node in cluster.nodes]
        change()
        wait_until(
            lambda: all(
                node.log().count("Loaded the changed TLS files") > count
                for node, count in zip(cluster.nodes, counts)
            )
        )

    issue(folder, "next-root", authority=True)
    both = (folder / "root.pem").read_text() + (folder / "next-root.pem").read_text()
    cluster.tls = ssl.create_default_context(cadata=both)
    loaded_by_all(lambda: write(folder / "authorities.pem", both))
    traffic = load(cluster)
    issue(folder, "next", "next-root")
    loaded_by_all(
        lambda: [(folder / f"next.{kind}").rename(folder / f"node.{kind}") for kind in ("key", "pem")]
    )
    loaded_by_all(lambda: write(folder / "authorities.pem", (folder / "next-root.pem").read_text()))
    cluster.tls = ssl.create_default_context(cafile=folder / "next-root.pem")
    assert all(node.call("PING") == "PONG" for node in cluster.nodes)
    assert_untroubled(cluster, traffic)


def test_cluster_links_names_both_ends(make_cluster):
    cluster = make_cluster(shards=1)
    primary, *replicas = cluster.copies()

    def peers(node, direction):
        links = [dict(zip(link[::2], link[1::2])) for link in node.call("CLUSTER", "LINKS")]
        assert all(link["create-time"] > 1e12 and link["events"] in ("r", "rw") for link in links)
        return {
            link["node"]
            for link in links
            if (link["direction"], link["purpose"]) == (direction, "replication")
        }

    assert peers(primary, "from") == {replica.id for replica in replicas}
    assert all(primary.id in peers(replica, "to") for replica in replicas)
