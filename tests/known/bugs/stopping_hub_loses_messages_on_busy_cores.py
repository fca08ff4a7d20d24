"""Clients of a gateway publish from one shard. Another shard's primary, a hub, gets SIGTERM, and the publishing primary hears of it 0.4 s late.

A subscriber that misses a confirmed message must be closed. With --control the hub hands over by CLUSTER FAILOVER, with the same loss of datagrams.
It is a race, seen in 4 of 102 rounds with several clusters on three cores.
"""

import contextlib
import socket
import subprocess
import threading
import time

from kit import CONTROL, C, Error, Fleet, end, events, gw, heal, owner, reply, tool

PORTS = list(range(9000, 9009))
NODES = [{"port": p} for p in PORTS]


def listen(c, heard):
    with contextlib.suppress(OSError, ValueError):
        while True:
            heard.add(int(c.read()[-1]))
    heard.add("closed")


def publish(key, channel, confirmed, stop):
    c, n = C(8990, 30), 0
    while not stop.is_set():
        n += 1
        if not isinstance(
            c.pipeline([("MULTI",), ("SET", key, n), ("PUBLISH", channel, n), ("EXEC",)])[-1], Error
        ):
            confirmed.add(n)
        time.sleep(0.005)


with Fleet() as fleet:
    fleet.create(PORTS)
    with gw(NODES):
        rounds, lost, limit = 0, {}, time.time() + 20
        while time.time() < limit:
            key, other = "abc"[rounds % 3], "abc"[(rounds + 1) % 3]
            origin, (hub, heirs) = owner(NODES, key)[0]["port"], owner(NODES, other)
            stop, records, threads = threading.Event(), [], []
            for i in range(16):
                channel, c, heard, confirmed = f"c{i}:{rounds}", C(8990, 300), set(), set()
                c("SUBSCRIBE", channel)
                threading.Thread(target=listen, args=(c, heard), daemon=True).start()
                threads.append(threading.Thread(target=publish, args=(key, channel, confirmed, stop)))
                records.append((c, heard, confirmed))
            [t.start() for t in threads]
            time.sleep(0.5)
            rule = f"table ip t {{\nchain c {{ type filter hook input priority 0;\nudp dport {origin + 10000} drop\n}}\n}}"
            subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
            threading.Timer(0.4, heal).start()
            if CONTROL:
                reply(heirs[0]["port"], "CLUSTER", "FAILOVER")
                time.sleep(1)
            else:
                fleet.kill([hub["port"]], 15)
                fleet.start([hub["port"]])
            time.sleep(0.5)
            stop.set()
            [t.join() for t in threads]
            time.sleep(2)
            assert tool("wait", f"127.0.0.1:{origin}")[0] == 0
            for c, heard, confirmed in records:
                if "closed" not in heard and confirmed - heard:
                    lost[rounds] = lost.get(rounds, 0) + len(confirmed - heard)
                with contextlib.suppress(OSError):
                    c.s.shutdown(socket.SHUT_RDWR)
            rounds += 1
        assert all("handed over" in str(e) for e in events(9000, "take-over")), "a primary failed"
end(
    not lost,
    f"in {len(lost)} of {rounds} rounds, open subscribers lacked confirmed messages: {list(lost.values())}",
)
