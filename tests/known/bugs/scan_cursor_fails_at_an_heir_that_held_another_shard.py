"""A replica is stopped, comes back as a spare, and later takes the place of a replica of the other shard. No slot ever moves.
A SCAN that began at that shard's primary must go on at this node after a failover, since a cursor outlasts failovers.
With --control the shard's other replica takes over."""

import time

from commands_kit import await_as_spare, fill, primaries, shards, stop_until_replaced, up
from kit import CONTROL, C, Error, children, command_of, end, until

KEYS = [f"hold:{i}" for i in range(1500)]
with up("--shards", 2, "--spares", 1, "--racks", 7) as (root, nodes), children() as spawn:
    fill(9000, KEYS)
    by_port, leaders = {n["port"]: n for n in nodes}, primaries(9000)
    mover, replica = (min(copies - set(leaders)) for copies in shards(9000))
    command = command_of(by_port[mover])
    stop_until_replaced(by_port[mover], leaders[0])
    spawn(command)
    await_as_spare(mover, leaders[0])
    stop_until_replaced(by_port[replica], leaders[0])
    copies, primary = shards(leaders[0])[1], primaries(leaders[0])[1]
    assert mover in copies and mover != primary
    heir = min(copies - {mover, primary}) if CONTROL else mover
    wanted = set(C(primary)("KEYS", "*"))
    cursor, keys = C(primary)("SCAN", 0)
    assert until(lambda: C(heir)("CLUSTER", "FAILOVER") == "OK", 20)
    time.sleep(1)
    c = C(heir)
    while cursor != "0" and not isinstance(page := c("SCAN", cursor), Error):
        cursor, keys = page[0], keys + page[1]
end(
    cursor == "0" and wanted <= set(keys),
    f"the scan gave {len(wanted & set(keys))} of its shard's {len(wanted)} keys"
    + ("" if cursor == "0" else f", and then: {page}"),
)
