"""After a resharding from one shard to two, new stock clients with a current map run KEYS at every primary.
They must get each key once, as with Valkey. With --control the cluster has two shards from the start."""

import contextlib
import time

from commands_kit import Application, fill, must, primaries, up
from kit import CONTROL, end

KEYS = [f"hold:{i}" for i in range(1000)]
with up("--shards", 2 if CONTROL else 1, "--spares", 0 if CONTROL else 3):
    fill(9000, KEYS)
    if not CONTROL:
        must("reshard", "127.0.0.1:9000", "--shards", 2, "--yes")
    time.sleep(5)
    assert len(primaries(9000)) == 2
    listed = {}
    for name in ("ioredis", "node-redis"):
        with contextlib.closing(Application(name, 9000)) as client:
            listed[name] = client("keys")["value"]
end(
    all(sorted(keys) == sorted(KEYS) for keys in listed.values()),
    f"for {len(KEYS)} keys, "
    + " and ".join(f"{name} got {len(keys)} names" for name, keys in listed.items()),
)
