"""A script that reaches its memory or time limit while it hands arguments to a coroutine must not end any node.

One script, sent once through a gateway, starts a coroutine for each batch of 5,000 numbers and never stops. It must
be stopped at a limit, with an error, and every node must go on running. With --control each coroutine gets its batch
as one table.
"""

import tempfile
import time

from kit import CONTROL, C, cluster, end, gw

SCRIPT = """
local batch, workers = {}, {}
for i = 1, 5000 do batch[i] = i end
while true do
  local worker = coroutine.wrap(function() coroutine.yield() end)
  worker(%s)
  workers[#workers + 1] = worker
end""" % ("batch" if CONTROL else "unpack(batch)")


def running(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=3, settings=[f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as gateway,
):
    c = C(gateway.port, 60)
    assert c("SET", "trip:1", "x") == "OK"
    reply = c("EVAL", SCRIPT, 1, "trip:1")
    time.sleep(1)
    dead = sum(not running(n["pid"]) for n in nodes)
    end(
        dead == 0 and "stopped at its limit" in str(reply),
        f"{dead} of {len(nodes)} nodes ended. The reply: {reply}",
    )
