"""A gateway has --memory 400. A transaction reads a value of 120 MiB, which is under a third of that, and publishes.
Right: the gateway stays within its memory. In the control the transaction does not publish."""

import contextlib

from kit import CONTROL, C, cluster, end, gw, owner
from overload_kit import MB, resident

with (
    cluster(shards=2, replicas=0, settings=["maxmemory=1500mb"]) as (_, nodes),
    gw(nodes, 8990, "--memory", "400") as gateway,
):
    assert C(owner(nodes, "key")[0]["port"], 60)("SETRANGE", "key", 120 * MB, "x") == 120 * MB + 1
    last = ["PING"] if CONTROL else ["PUBLISH", "channel", "message"]
    with contextlib.suppress(ConnectionError):  # A gateway may close a client to keep its limit.
        C(gateway.port, 60).pipeline([["MULTI"], ["GET", "key"], last, ["EXEC"]])
    peak = resident(gateway.pid, ("VmHWM",))
    assert peak > 0, "the gateway has ended"
end(peak <= 400, f"the gateway's peak was {peak} MiB of 400")
