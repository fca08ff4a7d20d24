"""A gateway is behind with a key's events while the key's shard is handed over. The key is then deleted.
Right outcome: the subscriber hears of the deletion last, or is closed. In the control the primary stays."""

import os
import signal
import time

from kit import CONTROL, C, ask, cluster, end, gw, owner, until

KEY, SETS = "k" * 200, 10_000

with (
    cluster(shards=1, settings=["maxmemory=200mb", "notify-keyspace-events=KA"]) as (root, nodes),
    gw(nodes) as gateway,
):
    primary, (heir, _) = owner(nodes, KEY)
    subscriber = C(gateway.port)
    assert subscriber("SUBSCRIBE", f"__keyspace@0__:{KEY}")[2] == 1
    os.kill(gateway.pid, signal.SIGSTOP)
    writer = C(primary["port"])
    for _ in range(SETS // 1000):
        assert set(writer.pipeline([("SET", KEY, 1)] * 1000)) == {"OK"}
    if not CONTROL:
        assert C(heir["port"])("CLUSTER", "FAILOVER") == "OK"
        assert until(lambda: C(heir["port"])("ROLE")[0] == "master", 10)
    assert until(lambda: ask(heir["port"], "DEL", KEY) == 1, 10)
    time.sleep(0.1)
    os.kill(gateway.pid, signal.SIGCONT)
    try:
        events = [subscriber.read()[-1] for _ in range(SETS + 1)]
    except ConnectionError:
        end(True, "the subscriber was closed")
    end(events[-1] == "del", f"the deletion was event {events.index('del') + 1} of {len(events)}")
