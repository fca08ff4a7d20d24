"""One small transaction or script must not take a shard so far past `maxmemory` that every copy dies.

Each node has `maxmemory 64mb`, and is killed when it holds over 512 MB, as a container's limit would do. The empty shard gets
40 SETBITs at offset 200,000,000 (25 MB each) in one transaction, through a gateway.
With --control they are sent in one pipeline.
"""

import contextlib
import os
import signal
import tempfile
import threading
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, gw, until

CAP = 512 << 20
killed, watched = [], {}


def keep_cap():
    while True:
        for pid, _port in list(watched.items()):
            with contextlib.suppress(OSError):
                if int(open(f"/proc/{pid}/statm").read().split()[1]) * 4096 > CAP:
                    os.kill(pid, signal.SIGKILL)
                    killed.append(watched.pop(pid))
        time.sleep(0.002)


def serves(nodes):
    for n in nodes:
        with contextlib.suppress(OSError):
            if ask(n["port"], "GET", "hold") == "1":
                return True


with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=3, settings=[f"ring-folder={rings}", "maxmemory=64mb"]) as (root, nodes),
    children() as spawn,
    gw(nodes) as gateway,
):
    commands = {n["port"]: command_of(n) for n in nodes}
    watched.update({n["pid"]: n["port"] for n in nodes})
    threading.Thread(target=keep_cap, daemon=True).start()
    assert ask(nodes[0]["port"], "SET", "hold", 1) == "OK"
    writes = [("SETBIT", f"{{hold}}seen:{day}", 200_000_000, 1) for day in range(40)]
    try:
        print(
            str(C(gateway.port, 40).pipeline(writes if CONTROL else [("MULTI",), *writes, ("EXEC",)])[-1])[
                :200
            ]
        )
    except OSError as error:
        print(f"no reply: {error}")
    time.sleep(4)
    first = list(killed)
    for port in first:
        watched[spawn(commands[port]).pid] = port
    time.sleep(6 if first else 0)
    back = until(lambda: serves(nodes), 10)
    end(
        not first and back,
        f"Killed for memory: {first}, and again after a restart: {killed[len(first) :]}. The shard serves: {back}",
    )
