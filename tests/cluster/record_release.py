"""Records the files of a release, for test_released_files.py. Run it once for each release:

    QUORATE=RELEASED_EXECUTABLE python3 tests/cluster/record_release.py tests/fixtures/NAME

Each archive holds what the nodes of one cluster left, after a history that fills every part of the map.
"""

import contextlib
import json
import shutil
import signal
import struct
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Error, Ports, wait_until
from moments import Following

HOST = "127.86.0.1"  # The maps name it, and the tests' own nodes do not listen there.
FOREVER = 4102444800000
LIBRARY = (
    "#!lua name=fares\nredis.register_function('fare', function(keys) return redis.call('GET', keys[1]) end)"
)
SCRIPT = "return redis.call('GET', KEYS[1])"

WRITES = f"""SET @string 12.50 PXAT {FOREVER}
INCRBY @counter 417
HSET @hash state riding fare 7 gone 1
HDEL @hash gone
HPEXPIREAT @hash {FOREVER} FIELDS 1 fare
HSET @wide {" ".join(f"f{n} {n}" for n in range(300))}
ZADD @zset 1 a 2.5 b
GEOADD @geo 13.361389 38.115556 palermo
RPUSH @list z c d
SADD @set x
SETBIT @bits 77 1
XADD @stream 1-1 kind start
XADD @stream 2-1 kind end
XGROUP CREATE @stream billing 0
XREADGROUP GROUP billing one COUNT 1 STREAMS @stream >
SET @old 1
RENAME @old @new
ONCE @token 2000000000000 INCRBY @balance 250"""

READS = """GET @string
PEXPIRETIME @string
GET @counter
HMGET @hash state fare gone
HPEXPIRETIME @hash FIELDS 1 fare
HLEN @wide
HGET @wide f299
ZRANGE @zset 0 -1 WITHSCORES
GEOHASH @geo palermo
LRANGE @list 0 -1
SMEMBERS @set
BITPOS @bits 1
XRANGE @stream - +
XPENDING @stream billing
MGET @old @new
ONCE @token 2000000000000 INCRBY @balance 250
GET @balance
FCALL fare 1 @string
EVALSHA d3c21d0c2b9ca22f82737626a27bcaf5d288f99f 1 @string"""


def ask(cluster, lines, part):
    """Runs the lines on keys of each shard. Returns [command, answer] for each."""
    tags = [cluster.key(shard, part) for shard in (0, 1)]
    commands = [line.replace("@", f"{{{tag}}}").split() for tag in tags for line in lines.splitlines()]
    pairs = [[command, cluster.call(*command)] for command in commands]
    assert not any(isinstance(answer, Error) for _, answer in pairs), pairs
    return pairs


def live_through_a_history(cluster):
    """A reshard, a failover and a forgotten node, with data in the snapshots and in the logs after them."""
    cluster.start()
    cluster.create(1, 2)
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
    cluster.wait_healthy()
    spare = next(node for node in cluster.nodes if node not in cluster.copies(0) + cluster.copies(1))
    spare.kill()
    spare.wipe()
    cluster.nodes.remove(spare)
    wait_until(lambda: cluster.nodes[0].admin("FORGET", node=spare.id), "the spare to be forgotten")
    for shard in (0, 1):
        assert cluster.primary(shard).call("FUNCTION", "LOAD", "REPLACE", LIBRARY) == "fares"
        assert cluster.primary(shard).call("SCRIPT", "LOAD", SCRIPT)
    ask(cluster, WRITES, "snapshot")
    cluster.wait_identical()
    for node in cluster.nodes:
        before = (node.dir / "snapshot").exists() and (node.dir / "snapshot").stat().st_ino
        assert node.call("BGSAVE")
        new = lambda node=node, before=before: (node.dir / "snapshot").stat().st_ino != before  # noqa: E731
        wait_until(new, "a snapshot")
    cluster.primary(1).restart()
    cluster.wait_healthy()
    ask(cluster, WRITES, "log")
    return ask(cluster, READS, "snapshot") + ask(cluster, READS, "log")


def kill_after_a_write(cluster, rings, needs_ring):
    """Kills every node right after an acknowledged write, which for `needs_ring` no log has yet."""
    primary, key = cluster.primary(0), cluster.key(0, "last")
    for number in range(1000):
        with primary.connect() as connection:
            assert connection.call("SET", key, number) == "OK"
            for node in cluster.nodes:
                node.signal(signal.SIGSTOP)
        logs = [ring.read_bytes() for ring in rings.iterdir() if ring.stat().st_size > 1 << 20]
        ends = [struct.unpack_from("<Q56xQ", ring, 4096) for ring in logs]
        if not needs_ring or sum(head > tail for head, tail in ends) >= 3:
            cluster.kill()
            return [["GET", key], str(number)]
        for node in cluster.nodes:
            node.resume()
    raise AssertionError("the logs never lagged the rings")


def archive(path, members):
    with tarfile.open(path, "w:xz") as tar:
        for name, source in members.items():
            tar.add(source, name)


def record_following_backup(cluster, folder, answers, target):
    """Its bases hold what the cluster has now, and its changes every kind of write again."""
    with Following(cluster, folder / "following") as following:
        following.wait_saved()
        ask(cluster, WRITES, "changes")
        answers += ask(cluster, READS, "changes")
        following.wait_saved()
    (folder / "answers.json").write_text(json.dumps(answers))
    archive(
        target / "following.tar.xz", {"backup": following.folder, "answers.json": folder / "answers.json"}
    )


def record(target, ack_after, end):
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        rings = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        ports = cleanup.enter_context(contextlib.closing(Ports()))
        cluster = Cluster(
            folder / "cluster", ports, {"ack_after": ack_after, "ring_folder": rings, "bind": HOST}
        )
        cleanup.callback(cluster.close)
        for index in range(7):
            cluster.add_node(f"rack-{index % 3 + 1}", start=False).host = HOST
        answers = live_through_a_history(cluster)
        if (ack_after, end) == ("disk", "stopped"):
            cluster.run("backup", cluster.address, folder / "backup")
            (folder / "answers.json").write_text(json.dumps(answers))
            archive(target / "backup.tar.xz", {name: folder / name for name in ("backup", "answers.json")})
            record_following_backup(cluster, folder, answers, target)
        if end == "stopped":
            cluster.stop()
        else:
            answers.append(kill_after_a_write(cluster, rings, ack_after == "memory"))
        nodes = [{"id": node.id, "rack": node.rack, "dir": str(node.dir)} for node in cluster.nodes]
        (folder / "answers.json").write_text(json.dumps(answers))
        (folder / "nodes.json").write_text(json.dumps(nodes))
        members = {name: folder / name for name in ("answers.json", "nodes.json")} | {"rings": rings}
        archive(target / f"{ack_after}-{end}.tar.xz", members | {node.id: node.dir for node in cluster.nodes})


if __name__ == "__main__":
    target = Path(sys.argv[1])
    shutil.rmtree(target, ignore_errors=True)
    target.mkdir()
    for ack_after in ("memory", "disk"):
        for end in ("stopped", "killed"):
            record(target, ack_after, end)
