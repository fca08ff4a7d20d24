"""Stock clients are idle through a resharding from one shard to two. Each then runs DBSIZE and FLUSHALL at every primary, and
repeats a flush that fails once. A count must be whole, and a flush that succeeds must leave no key.
With --control the clients connect after the resharding."""

import contextlib
import time

from commands_kit import Application, fill, must, primaries, up
from kit import CONTROL, C, end

KEYS = [f"hold:{i}" for i in range(1000)]
with up("--shards", 1, "--spares", 3) as (root, nodes), contextlib.ExitStack() as stack:
    seed = next(n["port"] for n in nodes if n["port"] not in primaries(9000))

    def connect():
        return {
            name: stack.enter_context(contextlib.closing(Application(name, seed)))
            for name in ("redis-py", "ioredis", "node-redis")
        }

    clients = None if CONTROL else connect()
    must("reshard", "127.0.0.1:9000", "--shards", 2, "--yes")
    time.sleep(4)
    assert len(primaries(9000)) == 2
    right, figures = True, []
    for name, client in (clients or connect()).items():
        fill(9000, KEYS)
        count, flushes = client("dbsize"), [client("flush")]
        if "error" in flushes[0]:
            flushes.append(client("flush"))
        left = sum(C(port)("DBSIZE") for port in primaries(9000))
        right &= count.get("value", len(KEYS)) == len(KEYS) and ("error" in flushes[-1] or left == 0)
        told = ", then ".join("an error" if "error" in flush else "OK" for flush in flushes)
        figures.append(
            f"{name} counted {count.get('value', 'nothing')}, and its FLUSHALL gave {told} and left {left}"
        )
end(right, f"of {len(KEYS)} keys: " + "; ".join(figures))
