"""A program notes the primaries, is idle through a resharding from one shard to two, and only then connects to each and flushes.
A flush that succeeds must leave no key. With --control it notes the primaries after the resharding."""

import time

from commands_kit import fill, must, primaries, up
from kit import CONTROL, C, end

with up("--shards", 1, "--spares", 3):
    known = primaries(9000)
    fill(9000, [f"hold:{i}" for i in range(1000)])
    must("reshard", "127.0.0.1:9000", "--shards", 2, "--yes")
    time.sleep(4)
    replies = [C(port)("FLUSHALL") for port in (primaries(9000) if CONTROL else known)]
    left = sum(C(port)("DBSIZE") for port in primaries(9000))
end(
    left == 0 or any(reply != "OK" for reply in replies),
    f"FLUSHALL gave {replies} and left {left} of 1000 keys",
)
