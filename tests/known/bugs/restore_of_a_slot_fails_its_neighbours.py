"""`quorate restore --slots` of one slot is paused half way, as a slow or stopped one would be. Through a gateway, one client asks for a key of that
slot, and 12 s later another reads a key of another slot of the same shard. The control leaves the first client out."""

import contextlib
import os
import signal
import sys
import threading
import time

from kit import CONTROL, QUORATE, C, Error, children, cluster, gw, owner, tool

with cluster(shards=2, replicas=2) as (root, nodes), gw(nodes) as g, children() as spawn:
    port = owner(nodes, "f")[0]["port"]
    assert owner(nodes, "b")[0]["port"] == port  # Slots 3168 and 3300.
    node = C(port)
    for i in range(100):
        assert node("SET", "{f}%d" % i, os.urandom(1000000)) == "OK"
    assert tool("backup", "127.0.0.1:9000", root / "backup")[0] == 0
    restore = spawn(
        [QUORATE, "restore", "127.0.0.1:9000", root / "backup", "--slots", "3168", "--replace", "--yes"]
    )
    while not isinstance(node("EXISTS", "{f}0"), Error):
        assert restore.poll() is None
    restore.send_signal(signal.SIGSTOP)

    def asker():
        c = C(g.port, 30)
        with contextlib.suppress(OSError):
            while True:
                c("EXISTS", "{f}0")
                time.sleep(0.002)

    if not CONTROL:
        threading.Thread(target=asker, daemon=True).start()
    time.sleep(12)
    other, direct, errors, worst, count, start = C(g.port, 30), C(port), [], 0, 0, time.time()
    while time.time() < start + 5:
        at = time.time()
        reply = other("GET", "b")
        worst = max(worst, time.time() - at)
        count += 1
        if isinstance(reply, Error):
            errors.append((round(at - start, 1), reply))
        assert direct("SET", "{b}direct", 1) == "OK"
        time.sleep(0.23)
    print(
        f"{len(errors)} of {count} requests for the untouched slot failed at the gateway, and none at the node. The slowest took {worst:.2f} s. {errors[:1]}",
        flush=True,
    )
    right = not errors and worst < 1
sys.exit(0 if right else 1)
