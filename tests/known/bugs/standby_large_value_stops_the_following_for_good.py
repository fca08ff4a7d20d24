"""A client writes one value of 400 MiB (or MIB) at a source, which the limits allow, and deletes it. Nothing fails.
The standby must confirm a later write within 90 s, and must not go on stalling the source. The control writes as much in values of 8 MiB."""

import os
import time

import kit
from regions_kit import pair

MIB = int(os.environ.get("MIB", 400))
with pair(memory="2gb", replicas=0) as (east, west):
    c = kit.C(east.port, 100)
    size = 8 if kit.CONTROL else MIB
    value = os.urandom(1 << 20) * size
    for _ in range(MIB // size):
        assert c("SET", "large", value) == "OK"
    assert c("DEL", "large") == 1

    def connections():
        return int(east("INFO", "stats").split("total_connections_received:")[1].split()[0])

    before, began, stalls, other = connections(), time.time(), [], kit.C(east.port, 60)
    c.send(("WAITSTANDBY", 90000))
    while not c.ready(0.02):
        sent = time.time()
        other("INCR", "small")
        if time.time() - sent > 0.3:
            stalls.append(time.time() - sent)
    reply, took = c.read(), time.time() - began
    made = connections() - before
kit.end(
    reply == 1,
    f"WAITSTANDBY gave {reply} after {took:.0f} s; the source got {made} connections, and stalled a small write {len(stalls)} times, for {sum(stalls):.0f} s in all",
)
