"""A right ends when it is taken away, and no tool reports a change of rights that is not in force."""

import pytest
from harness import quorate, wait_until
from moments import Following
from test_live_changes import logs_in, refusal, write
from test_standby import attach

READS_THE_FEED = "on +@admin +@connection +cluster +info +quorate"


@pytest.mark.parametrize("rule", ["-@all", "-quorate|export"])
def test_a_feed_ends_with_its_right(make_cluster, folder, rule):
    cluster, target = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    password = write(folder / "password", "vendor")
    cluster.run("user", cluster.address, "vendor", READS_THE_FEED, "--add-password-file", password)
    with Following(cluster, folder / "backup", "--user", "vendor", "--password-file", password) as backup:
        assert cluster.call("SET", "before", 1) == "OK"
        backup.wait_saved()
        cluster.run("user", cluster.address, "vendor", "--", rule)
        assert cluster.call("SET", "after", 1) == "OK"
        wait_until(lambda: "NOPERM" in backup.log(), "the backup to be refused", 30)
    target.run("restore", target.address, folder / "backup")
    assert target.call("KEYS", "*") == ["before"]


def test_each_stale_read_needs_the_right_to_stalereads(make_cluster, folder):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    assert source.call("SET", "hold", 250) == "OK"
    attach(standby, source)
    user = "user", standby.address, "fares"
    standby.run(*user, "on ~* +@all", "--add-password-file", write(folder / "password", "a"))
    reads = [("GET", "hold"), ("KEYS", "*"), ("EVAL_RO", "return redis.call('GET', KEYS[1])", 1, "hold")]
    with standby.primary().connect() as direct, standby.add_gateway().connect() as through:
        for client in direct, through:
            assert client.pipeline([("AUTH", "fares", "a"), ("STALEREADS",)]) == ["OK", "OK"]
            assert client.pipeline(reads) == ["250", ["hold"], "250"]
        standby.run(*user, "--", "-stalereads")
        for client in direct, through:
            assert [str(reply).split()[0] for reply in client.pipeline(reads)] == ["NOPERM"] * 3


def test_rotating_the_nodes_password_changes_no_right(make_cluster, folder):
    file, old, new = (
        write(folder / name, text) for name, text in [("file", "a"), ("old", "a"), ("new", "b")]
    )
    cluster = make_cluster(shards=1, replicas=0, start=False, env={"QUORATE_PASSWORD_FILE": str(file)})
    cluster.password = "a"
    cluster.start()
    cluster.create(1, 0)
    node, user = cluster.nodes[0], ("user", cluster.address, "default")
    cluster.run(*user, "--", "-flushall")
    cluster.run(*user, "--add-password-file", new)
    cluster.password = write(file, "b").read_text()
    cluster.run("reload", cluster.address)

    assert "--remove-password-file" in refusal(cluster, *user, "--reset")
    assert node.call("FLUSHALL").code == "NOPERM" and logs_in(node, "default", "a")
    cluster.run(*user, "--remove-password-file", old)
    assert node.call("FLUSHALL").code == "NOPERM" and not logs_in(node, "default", "a")
    write(file, "c")
    assert "password file has changed" in refusal(cluster, "reload", cluster.address, "--password-file", new)
    write(file, "b")
    cluster.run(*user, "--reset")
    assert cluster.call("FLUSHALL") == "OK"


@pytest.mark.parametrize(
    "line, change",
    [
        ("user trips on >a >b ~* +@all -del", ["--", "-del"]),
        ("user trips on >b ~* +@all", ["--remove-password-file", "a"]),
        ("", ["--delete"]),
    ],
)
def test_a_reload_fails_if_a_changed_line_is_outranked(make_cluster, folder, line, change):
    default = "user default on nopass ~* &* +@all\n"
    users = write(folder / "users", default + "user trips on >a ~* +@all")
    files = {name: write(folder / name, name) for name in "ab"}
    cluster = make_cluster(shards=1, replicas=0, acl_file=users)
    cluster.run("user", cluster.address, "trips", "--add-password-file", files["b"])
    cluster.run("reload", cluster.address)

    write(users, default + line)
    assert "changes the user trips" in refusal(cluster, "reload", cluster.address)
    assert "changes the user trips" in str(cluster.nodes[0].call("ACL", "LOAD"))
    cluster.run("user", cluster.address, "trips", *(files.get(word, word) for word in change))
    cluster.run("reload", cluster.address)


@pytest.mark.parametrize("removal", ["last", "earlier", "resetpass"])
def test_a_reset_does_not_bring_back_a_removed_password(make_cluster, folder, removal):
    lines = "user default on nopass ~* &* +@all\nuser trips on >{} ~* +@all"
    users, old, new = (
        write(folder / "users", lines.format("a")),
        write(folder / "a", "a"),
        write(folder / "b", "b"),
    )
    cluster = make_cluster(shards=1, replicas=0, acl_file=users)
    user = "user", cluster.address, "trips"
    cluster.run(*user, "--add-password-file", new)
    if removal == "resetpass":
        cluster.run(*user, "resetpass", "--add-password-file", new)
    else:
        cluster.run(*user, "--remove-password-file", old)
    if removal == "earlier":
        cluster.run(*user, "--", "-keys")
    write(users, lines.format("b"))
    assert "quorate reload" in refusal(cluster, *user, "--reset")
    cluster.run("reload", cluster.address)
    cluster.run(*user, "--reset")
    assert [logs_in(cluster.nodes[0], "trips", word) for word in "ab"] == [False, True]


def test_a_reset_does_not_let_any_password_in(make_cluster, folder):
    users = write(folder / "users", "user default on nopass ~* &* +@all\nuser trips on nopass ~* +@all")
    cluster = make_cluster(shards=1, replicas=0, acl_file=users)
    user = "user", cluster.address, "trips"
    cluster.run(*user, "--add-password-file", write(folder / "b", "b"))
    assert "any password" in refusal(cluster, *user, "--reset")
    assert [logs_in(cluster.nodes[0], "trips", word) for word in "ab"] == [False, True]
    cluster.run(*user, "nopass")
    cluster.run(*user, "--reset")


def test_a_reset_needs_the_files_of_every_node(make_cluster, folder):
    users = write(folder / "users", "user default on nopass ~* &* +@all\nuser trips on >a ~* +@all")
    cluster = make_cluster(shards=1, replicas=2, acl_file=users)
    primary = cluster.primary()
    away = next(node for node in cluster.nodes if node is not primary)
    user = "user", primary.address, "trips"
    cluster.run(*user, "--add-password-file", write(folder / "b", "b"))
    away.kill()
    assert "needs every node" in refusal(cluster, *user, "--reset")
    assert logs_in(primary, "trips", "b")
    away.start()
    cluster.wait_healthy()
    cluster.run(*user, "--reset")
    assert not any(logs_in(node, "trips", "b") for node in cluster.nodes)


def test_a_rule_is_not_taken_for_the_help_flag():
    for rule in "-hdel", "-hgetall", "-keys":
        assert quorate("user", "127.0.0.1:1", "trips", rule, check=False).returncode == 2
    for flag in "-h", "--help":
        assert "--add-password-file" in quorate("user", flag).stdout


def test_repeated_rules_do_not_pile_up(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.nodes[0]
    for _ in range(3):
        cluster.run("user", cluster.address, "trips", "+get -@read +GET +set -set")
    assert "user trips off resetchannels -@all -@read +get -set" in node.call("ACL", "LIST")


def test_a_file_that_valkey_has_saved_is_read(make_cluster, folder):
    users = "user default on nopass sanitize-payload ~* &* alldbs +@all\n"
    users += "user trips on skip-sanitize-payload >a ~trip:* resetchannels alldbs -@all +get\n"
    node = make_cluster(shards=1, replicas=0, acl_file=write(folder / "users", users)).nodes[0]
    assert node.call("ACL", "DRYRUN", "trips", "GET", "trip:1") == "OK"
    assert node.call("ACL", "DRYRUN", "trips", "DEL", "trip:1") != "OK"


@pytest.mark.parametrize("local", ["SETUSER trips >debug +@all", "SETUSER trips off", "DELUSER trips"])
def test_what_one_node_was_told_of_a_user_does_not_spread(make_cluster, folder, local):
    acl = write(folder / "acl", "user default on nopass ~* &* +@all\nuser trips on >old ~trip:* +get\n")
    cluster = make_cluster(shards=1, acl_file=acl)
    node = cluster.nodes[0]
    user = "user", node.address, "trips"
    rotation = *user, "--add-password-file", write(folder / "new", "new")
    assert node.call("ACL", *local.split()) in ("OK", 1)
    before = [each.call("ACL", "LIST") for each in cluster.nodes]
    assert "ACL SETUSER or DELUSER" in refusal(cluster, *rotation)
    assert [each.call("ACL", "LIST") for each in cluster.nodes] == before

    cluster.run("reload", node.address)
    cluster.run(*rotation)
    for each in cluster.nodes:
        assert [logs_in(each, "trips", word) for word in ("old", "new", "debug")] == [True, True, False]


def test_whole_rules_replace_what_one_node_was_told_of_a_user(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.primary().call("ACL", "SETUSER", "trips", "on", ">debug", "+@all") == "OK"
    cluster.run("user", cluster.address, "trips", "reset on +get")
    assert not logs_in(cluster.primary(), "trips", "debug")


def test_a_node_that_missed_a_reload_brings_back_no_password(make_cluster, folder):
    line = "user default on nopass ~* &* +@all\nuser trips on >{} +get\n"
    cluster = make_cluster(shards=1, acl_file=write(folder / "acl", line.format("old")))
    late, *others = cluster.nodes
    write(folder / "acl", line.format("new"))
    assert [node.call("ACL", "LOAD") for node in others] == ["OK", "OK"]
    assert "quorate reload" in refusal(cluster, "user", late.address, "trips", "+set")
    assert all(logs_in(node, "trips", "new") and not logs_in(node, "trips", "old") for node in others)
