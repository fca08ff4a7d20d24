"""Through a gateway, a repeat of ONCE must get its first reply on a shard that is short of replicas, as it does at the node.

A rider is charged under ONCE. Both replicas of that shard then die, when no other shard has one to lend. The charge is sent again.
With --control the repeat goes straight to the primary.
"""

import signal
import tempfile
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all, status

CHARGE = ("ONCE", "{a}:once:trip", 600_000, "DECRBY", "{a}:balance", 250)
with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as gateway,
):
    primary, replicas = owner(nodes, "{a}")
    c = C(gateway.port, 40)
    assert c.pipeline([("SET", "{a}:balance", 1000), CHARGE]) == ["OK", 750]
    spared = {s["in_sync"][-1] for s in status(primary["port"])["shards"] if s["primary"] != primary["id"]}
    signal_all([n for n in nodes if n["id"] in spared], signal.SIGKILL)
    time.sleep(3)
    signal_all(replicas, signal.SIGKILL)
    time.sleep(4)
    again = (C(primary["port"]) if CONTROL else c)(*CHARGE)
    end(again == 750, f"The repeat got {again!r}, and the balance is {c('GET', '{a}:balance')}")
