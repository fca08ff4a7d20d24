"""A write that takes over 10 s to cross from a gateway to a healthy primary must succeed, as it does for a direct client.

The path to the primary's client port carries 16 Mbit/s. One SET of 26 MB is sent directly, and one through a gateway.
It needs tc. With --control the value has 10 MB.
"""

import subprocess
import tempfile
import time

from kit import CONTROL, C, cluster, end, gw, owner

SIZE = 10_000_000 if CONTROL else 26_000_000
with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as gateway,
):
    port = owner(nodes, "k")[0]["port"]
    for line in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 16mbit burst 128k",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *line.split()], check=True)
    for way, to in ("directly", port), ("through the gateway", gateway.port):
        began = time.time()
        reply = C(to, 90)("SET", "k", b"x" * SIZE)
        print(f"{way}: {reply!r} after {time.time() - began:.1f} s", flush=True)
    end(reply == "OK", f"The gateway answered {reply.split()[0]}")
