"""quorate restore --match changes each slot at once, within the shard's memory, and leaves no token that lies."""

import os

import pytest
from harness import QUORATE, key_slot, wait_until
from harness.process import Process

UNDONE = "ERR The command ran, but a restore may have undone it"


def restore_command(cluster, folder, pattern, *options):
    return (
        "restore",
        cluster.address,
        str(folder / "backup"),
        "--match",
        pattern,
        "--replace",
        "--yes",
        *options,
    )


def fill(node, commands):
    with node.connect() as connection:
        return connection.pipeline(commands)


def test_no_repeat_reports_a_write_that_the_restore_has_undone(make_cluster, folder):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "hold:{kept}", 0) == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    undeclared = "return redis.call('INCRBY', 'hold:{kept}', 250)"
    requests = [
        ("ONCE", "a{kept}", 600_000, "INCRBY", "hold:{kept}", 250),
        ("ONCE", "b{kept}", 600_000, "EVAL", undeclared, 1, "wallet:{kept}"),
        ("ONCE", "a{new}", 600_000, "INCRBY", "hold:{new}", 250),
        ("ONCE", "c{kept}", 600_000, "DECRBY", "wallet:{kept}", 250),
        ("ONCE", "hold:{kept}:token", 600_000, "INCRBY", "hold:{kept}", 1),
    ]
    assert fill(cluster.primary(), requests) == [250, 500, 250, -250, 501]
    for _ in range(2):
        cluster.run(*restore_command(cluster, folder, "hold:*"))
    cluster.wait_identical()
    assert fill(cluster.primary(), requests) == [UNDONE, UNDONE, UNDONE, -250, 1]
    assert cluster.call("GET", "wallet:{kept}") == "-250" and cluster.call("PTTL", "a{kept}") > 0


def test_a_large_slot_changes_at_once(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node, keys = cluster.primary(), [f"{{city}}:{number}" for number in range(50)]
    fill(node, (("SET", key, os.urandom(100_000)) for key in keys))
    cluster.run("backup", cluster.address, folder / "backup")
    assert node.call("FLUSHALL") == "OK"
    restore, seen = Process(folder / "restore.log"), set()
    restore.spawn([QUORATE, *restore_command(cluster, folder, "{city}:*")])
    with node.connect() as reader:
        while restore.running:
            seen.add(reader.call("EXISTS", *keys))
        assert seen | {0, reader.call("EXISTS", *keys)} == {0, 50}


@pytest.mark.slow
def test_a_slot_that_would_pause_its_shard_needs_force(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="1gb")
    assert cluster.call("SETBIT", "seen", 8 * 68_000_000, 1) == 0
    cluster.run("backup", cluster.address, folder / "backup")
    assert cluster.call("SET", "seen", "later") == "OK"
    refused = cluster.run(*restore_command(cluster, folder, "seen"), check=False)
    assert f"--slots {key_slot('seen')}" in refused.stderr and cluster.call("STRLEN", "seen") == 5
    cluster.run(*restore_command(cluster, folder, "seen", "--force"))
    assert cluster.call("STRLEN", "seen") == 68_000_001


@pytest.mark.parametrize("saved, later", [(3 << 20, 0), (1, 35_000)], ids=["large", "many-deletions"])
def test_a_small_node_takes_only_a_small_slot_without_force(make_cluster, folder, saved, later):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="20mb")
    node = cluster.primary()
    assert node.call("SET", "{hold}", os.urandom(saved)) == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    fill(node, (("SET", f"{{hold}}{number}", 1) for number in range(later)))
    assert "--force" in cluster.run(*restore_command(cluster, folder, "{hold}*"), check=False).stderr
    assert node.call("DBSIZE") == 1 + later
    cluster.run(*restore_command(cluster, folder, "{hold}*", "--force"))
    assert node.call("DBSIZE") == 1


def test_values_that_were_cut_short_are_not_put_back_without_room(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="10mb")
    node = cluster.primary()
    fill(node, (("SET", f"trip:{number}", os.urandom(10_000)) for number in range(600)))
    cluster.run("backup", cluster.address, folder / "backup")
    fill(node, (("SET", f"trip:{number}", "{}") for number in range(600)))
    fill(node, (("SET", f"other:{number}", os.urandom(10_000)) for number in range(600)))
    assert "does not fit" in cluster.run(*restore_command(cluster, folder, "trip:*"), check=False).stderr
    assert set(fill(node, (("GET", f"trip:{number}") for number in range(600)))) == {"{}"}


def test_a_flood_is_cleared_from_a_full_shard(make_cluster, folder):
    """The flood shares a slot with a saved key, and a slot that must grow comes before that one."""
    cluster = make_cluster(shards=1, replicas=0, maxmemory="10mb")
    node = cluster.primary()
    early, late = sorted(("hold:{a}", "hold:{b}"), key=key_slot)
    fill(node, [("SET", early, "x" * 200_000), ("SET", late, 250)])
    cluster.run("backup", cluster.address, folder / "backup")
    assert node.call("DEL", early) == 1
    assert (
        fill(node, (("SET", f"{late}:{number}", os.urandom(10_000)) for number in range(1200)))[-1].code
        == "OOM"
    )
    cluster.run(*restore_command(cluster, folder, "hold:*"))
    assert [node.call("DBSIZE"), node.call("STRLEN", early)] == [2, 200_000]
    wait_until(lambda: node.call("SET", "trip", 1) == "OK", "room")
