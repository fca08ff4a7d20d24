"""Files that have been damaged are named, and nothing that they still hold is thrown away."""

import re
import shutil

import pytest
from harness import wait_until


def flip(path, at):
    with path.open("r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


def write(cluster, numbers):
    with cluster.primary().connect() as connection:
        for n in numbers:
            assert connection.call("SET", f"key{n}", f"value-{n}-".ljust(200)) == "OK"


def compact(node):
    before = int(node.info()["aof_rewrites"])
    assert node.call("BGSAVE")
    wait_until(lambda: int(node.info()["aof_rewrites"]) > before, "a snapshot")


def damage_in_status(node):
    return [problem["text"] for problem in node.admin("STATUS")["problems"] if problem["kind"] == "damaged"]


def holds(folder, n):
    return any(f"value-{n}-".encode() in file.read_bytes() for file in folder.iterdir())


@pytest.mark.parametrize("file", ["log", "snapshot"])
def test_damage_to_a_lone_copy_is_named_and_the_rest_is_set_aside(make_cluster, file):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    write(cluster, range(300))
    if file == "snapshot":
        compact(node)
    cluster.stop()
    (path,) = node.dir.glob(f"{file}*")
    at = path.read_bytes().index(b"value-30-")
    flip(path, at)
    node.start()
    wait_until(lambda: "quorate recover" in str(node.call("GET", "key0")), "a refusal")
    node.wait_logged("is damaged or cut short")
    node.restart()  # The damage is not forgotten, though the log now goes around it.
    wait_until(lambda: "quorate recover" in str(node.call("GET", "key0")), "a refusal")
    wait_until(lambda: damage_in_status(node), "a problem")

    report = cluster.run("recover", cluster.address, "--yes").stdout
    assert "WAITAOF are kept" not in report
    for text in (report, node.log(), *damage_in_status(node)):
        named = int(re.search(rf"{path.name} is damaged or cut short at byte (\d+)", text)[1])
        assert at - (1000 if file == "log" else 100_000) < named <= at
        if file == "log":
            assert 270 * 200 < int(re.search(r"the last (\d+) bytes of the log", text)[1]) < 270 * 300
    cluster.wait_healthy()
    assert cluster.call("DBSIZE") == (30 if file == "log" else 0)

    compact(node)
    (aside,) = node.dir.glob("damaged-*")
    assert holds(aside, 31) and holds(aside, 299)
    assert str(aside) in damage_in_status(node)[0]
    shutil.rmtree(aside)
    wait_until(lambda: not damage_in_status(node), "the problem to end")


def test_a_replica_with_a_damaged_log_says_so_and_catches_up(make_cluster):
    cluster = make_cluster(shards=1)
    write(cluster, range(100))
    replica = cluster.replicas()[0]
    replica.kill()
    (segment,) = replica.dir.glob("log-*")
    flip(segment, segment.read_bytes().index(b"value-30-"))
    replica.start()
    cluster.wait_healthy()
    cluster.wait_identical()
    assert segment.name in wait_until(lambda: damage_in_status(cluster.primary()), "a problem")[0]


@pytest.mark.parametrize("name", ["node-id", "map.?", "votes.?", "shared.?"])
def test_a_flipped_bit_in_a_small_file_loses_nothing(make_cluster, name):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    cluster.run("set", cluster.address, "slowlog-max-len", 77)
    write(cluster, range(1))
    before = node.id
    cluster.stop()
    for path in node.dir.glob(name):
        flip(path, 18)
    node.start()
    assert node.id == before and cluster.call("GET", "key0", timeout=20).startswith("value-0-")
    assert node.call("CONFIG", "GET", "slowlog-max-len")[1] == "77"
    node.wait_logged(rf"{name[:-1]}. is damaged")
