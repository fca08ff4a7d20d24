"""No fault. Messages go to channels with no hash tag while the cluster grows and shrinks. A subscriber that stays connected must hear every one."""

import contextlib
import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner, tool

CHANNELS, stop, sent, heard = (
    [f"news{i}" for i in range(8)],
    False,
    {"node": set(), "gateway": set()},
    {"node": set(), "gateway": set()},
)


def publish(where, port, channel):
    c, n = C(port), 0
    while not stop:
        text = f"{where} {channel} {(n := n + 1)}"
        if not isinstance(c("PUBLISH", channel, text), Error):
            sent[where].add(text)
        time.sleep(0.002)


def listen(where, port):
    c = C(port, 60)
    c.send(["SUBSCRIBE", *CHANNELS])
    with contextlib.suppress(OSError):
        while True:
            heard[where].add(c.read()[2])


with cluster(shards=4) as (root, nodes), gw(nodes) as g:
    ports = {"node": owner(nodes, "")[0]["port"], "gateway": g.port}
    for w, p in ports.items():
        threading.Thread(target=listen, args=(w, p), daemon=True).start()
    time.sleep(2)
    publishers = [
        threading.Thread(target=publish, args=(w, p, x)) for w, p in ports.items() for x in CHANNELS
    ]
    [t.start() for t in publishers]
    for shards in 2, 4, 2, 4:
        time.sleep(1.5)
        if not CONTROL:
            assert tool("reshard", "127.0.0.1:9000", "--shards", shards, "--yes", timeout=60)[0] == 0
    time.sleep(1)
    stop = True
    [t.join() for t in publishers]
    time.sleep(2)
    lost = {f"{a} to {b}": len(sent[a] - heard[b]) for a in ports for b in ports}
    end(
        not lost["gateway to gateway"] and not lost["node to gateway"],
        f"{sum(map(len, sent.values()))} messages were accepted; lost: {lost}",
    )
