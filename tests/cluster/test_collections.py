"""Lists, sets, sorted sets, geo and consumer groups through a catch-up and a failover."""

READS = [
    ["LRANGE", "jobs", 0, -1],
    ["SMISMEMBER", "riders", *range(1000)],
    ["ZRANGE", "cell", 0, -1, "WITHSCORES"],
    ["GEOSEARCH", "cell", "FROMLONLAT", 10.02, 40.02, "BYRADIUS", 2, "km", "ASC", "COUNT", 10, "WITHDIST"],
    ["XINFO", "STREAM", "events", "FULL", "COUNT", 0],
]


def change(connection, numbers):
    for number in numbers:
        connection.pipeline(
            [
                ["RPUSH", "jobs", f"job {number}", "x" * 100],
                ["LPOP", "jobs"],
                ["SADD", "riders", number, number + 500],
                ["SPOP", "riders"],
                ["GEOADD", "cell", 10 + number % 41 / 1000, 40 + number % 43 / 1000, number % 300],
                ["XADD", "events", "MAXLEN", 250, "*", "trip", number],
                ["XREADGROUP", "GROUP", "billing", f"worker {number % 3}", "STREAMS", "events", ">"],
            ]
        )


def test_the_heir_has_every_collection_and_each_groups_state(make_cluster):
    cluster = make_cluster(shards=1)
    primary = cluster.primary()
    with primary.connect() as connection:
        connection.call("XGROUP", "CREATE", "events", "billing", "$", "MKSTREAM")
        change(connection, range(250))
        for replica in cluster.nodes:
            if replica is not primary:
                replica.restart(empty=True)
                cluster.wait_healthy()
        change(connection, range(250, 500))
        before = connection.pipeline(READS)
    assert [len(reply) for reply in before[:4]] == [500, 1000, 600, 10]
    cluster.wait_identical()

    primary.kill()
    heir = cluster.wait_for_heir(0, primary)
    with heir.connect() as connection:
        after = connection.pipeline(READS)
        assert connection.call("XPENDING", "events", "billing")[0] == 500
    for reply in (before[-1], after[-1]):
        del reply[2:6]  # A copy may pack the entries into other blocks.
    assert after == before
