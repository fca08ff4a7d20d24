"""A shard that is short of copies must fail only its own slots, and not a gateway's PUBLISH.

One rack and one more node are lost, so that one shard of three is left with its primary alone and can borrow no replica. It
is the shard to which this gateway sends commands with no key. Channels whose names hash to the two healthy shards are then
published to, and a script with no key is run. Right: all of them work, as they do at every node.
With --control the shard that is left alone is another one.
"""

import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, signal_all, until

with cluster() as (root, nodes), gw(nodes) as g:
    c, subscriber = C(g.port, 40), C(g.port)
    signal_all([n for n in nodes if n["rack"] == nodes[-1]["rack"]], signal.SIGKILL)
    live = [n for n in nodes if n["rack"] != nodes[-1]["rack"]]
    time.sleep(4)
    names = {}
    for i in range(60):
        names.setdefault(owner(live + nodes, f"rides{i}")[0]["port"], f"rides{i}")
    pid = int(
        next(line for line in c("INFO", "server").splitlines() if line.startswith("process_id:")).split(":")[
            1
        ]
    )
    victim = next(n["port"] for n in live if n["port"] in names and (n["pid"] == pid) != CONTROL)
    channels = [name for port, name in names.items() if port != victim]
    for name in channels:
        subscriber("SUBSCRIBE", name)
    signal_all([n for n in owner(live + nodes, names[victim])[1] if n in live], signal.SIGKILL)
    assert until(lambda: str(ask(victim, "SET", names[victim], 1)).startswith("NOREPLICAS"), 15)
    time.sleep(2)
    assert all(c("SET", name, 1) == "OK" for name in channels)
    assert isinstance(ask(victim, "PUBLISH", "elsewhere", "x"), int)

    failures = []
    for command in [("PUBLISH", name, "x") for name in channels] + [("EVAL", "return 1", 0)]:
        started = time.time()
        reply = c(*command)
        if isinstance(reply, Error):
            failures.append(f"{command[0]}: {reply.split()[0]} after {time.time() - started:.1f} s")
    end(not failures, f"{len(failures)} of 3 commands failed: {failures}")
