"""What the tests of a pair's roles share."""

from harness import wait_until

FOREVER = 60_000
JOIN, LEAD, STOP = range(3)
UNCHECKED = "TRYAGAIN This source has yet to hear"


def attach(standby, source, *more, **options):
    return standby.run("standby", standby.address, "--of", source.address, *more, **options)


def force(cluster):
    return cluster.run("promote", cluster.address, "--source-gone", "--yes")


def confirm(source, *command):
    with source.primary(source.shard_of(command[1])).connect(timeout=90) as connection:
        assert connection.call(*command) and connection.call("WAITSTANDBY", FOREVER) == 1


def stale(server, *command):
    with server.connect() as connection:
        assert connection.call("STALEREADS") == "OK"
        return connection.call(*command)


def await_problem(cluster, words):
    wait_until(lambda: words in cluster.run("status", cluster.address, check=False).stdout, words)


def lose_a_replica(cluster, shard=0):
    replica = cluster.replicas(shard)[-1]
    replica.kill()
    wait_until(lambda: replica not in cluster.copies(shard), "the replica to be dropped")
    return replica


def leave_one_copy(cluster):
    """Of shard 0, while the voters keep their majority. Shard 1 has no replica to lend as a logger."""
    for shard in (1, 0, 0):
        lose_a_replica(cluster, shard)
        wait_until(lambda: (roll := cluster.status()["roll"])["live"] == len(roll["seats"]), "a whole roll")
    wait_until(lambda: "NOREPLICAS" in str(cluster.primary().call("PERSIST", cluster.key(0))), "a refusal")


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def struct(fields):
    return varint(len(fields)) + fields


def side_of(cluster):
    return int(cluster.primary().call("GATEWAY", "MAP")[0], 16) >> 32 << 1 | 1


def take_step(source, standby, kind, shard=0, generation=100):
    """Leaves a shard of the source as an interrupted tool does."""
    step = struct(b"".join(varint(field) for field in (kind, side_of(source), side_of(standby), generation)))
    assert source.primary(shard).call("QUORATE", "STANDBY", "STEP", step)
