"""A shard holds 200 MB. One replica restarts in a container of 128 MiB, which nothing enforces here.
Right outcome: it stays within that, even if it must give its copy up. The control gives it 512 MiB."""

import signal
import time

from kit import CONTROL, C, children, cluster, command_of, end, owner, signal_all, until
from overload_kit import Peak, containers

SHARE = 512 if CONTROL else 128
with cluster(shards=1) as (root, nodes), children() as start:
    primary, (replica, _) = owner(nodes, "a")
    c, command = C(primary["port"]), command_of(replica)
    assert all(c("SET", i, "v" * 100_000) == "OK" for i in range(2000))
    signal_all([replica], signal.SIGKILL)
    time.sleep(1)
    containers(SHARE)
    peak = Peak([start(command).pid])
    until(lambda: peak.most > 190, 15)
    end(0 < peak.most <= SHARE, f"the replica reached {peak.most} MiB in a container of {SHARE}")
