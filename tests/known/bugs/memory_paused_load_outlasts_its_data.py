"""A replica of a shard of 200 MB restarts in a container of 128 MiB, and pauses its load. The shard is then flushed.
Right outcome: the replica rejoins, since the data now fits. The control gives it 512 MiB."""

import signal

from kit import CONTROL, C, children, cluster, command_of, end, owner, signal_all, status, until
from overload_kit import containers, resident

with cluster(shards=1) as (root, nodes), children() as start:
    primary, (replica, _) = owner(nodes, "a")
    c, command = C(primary["port"], 60), command_of(replica)

    def in_sync():
        return replica["id"] in status(primary["port"])["shards"][0]["in_sync"]

    assert all(c("SET", i, "v" * 100_000) == "OK" for i in range(2000))
    assert until(in_sync, 30)
    signal_all([replica], signal.SIGKILL)
    assert until(lambda: not in_sync() and not resident(replica["pid"]), 30)
    containers(512 if CONTROL else 128)
    start(command)
    assert CONTROL or until(lambda: "too-small" in str(status(primary["port"])["problems"]), 30)
    assert c("FLUSHALL") == "OK"
    rejoined = until(in_sync, 10)
    end(rejoined, "the replica rejoined" if rejoined else "the replica still waits to load its old data")
