"""While there is no majority of voters, a gateway must still let clients use the healthy shard.

Two of three primaries are killed together, so that nothing can fail over. One of them is where this gateway sends commands
with no key. A new client then starts as ioredis does, with INFO, and as redis-py's cluster client does, with COMMAND, and
reads a key of the healthy shard. Right: all three work, as they do at that shard's primary.
With --control the primary that is spared is the one to which the gateway sends such commands.
"""

import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, signal_all

with cluster() as (root, nodes), gw(nodes) as g:
    keys = {}
    for i in range(60):
        keys.setdefault(owner(nodes, f"trip{i}")[0]["port"], f"trip{i}")
    primaries = [n for n in nodes if n["port"] in keys]
    pid = int(
        next(
            line for line in ask(g.port, "INFO", "server").splitlines() if line.startswith("process_id:")
        ).split(":")[1]
    )
    spared = next(n for n in primaries if (n["pid"] == pid) == CONTROL)
    signal_all([n for n in primaries if n != spared], signal.SIGKILL)
    time.sleep(4)
    assert ask(spared["port"], "SET", keys[spared["port"]], "live") == "OK"

    c, failures = C(g.port, 40), []
    for command in [("INFO",), ("COMMAND",), ("GET", keys[spared["port"]])]:
        started = time.time()
        reply = c(*command)
        if isinstance(reply, Error):
            failures.append(f"{command[0]} after {time.time() - started:.1f} s: {reply}")
    end(not failures, f"{len(failures)} of 3 commands failed: {failures}")
