"""`quorate backup` runs over a slow link beside heavy writes through a gateway. Another client of that gateway only reads
a small key, and must never wait for 2 s, which is the timeout that the manual allows. In the control no backup runs."""

import os
import subprocess
import threading
import time

from kit import CONTROL, QUORATE, C, Error, cluster, end, gw

MB_A_SECOND, WRITERS = 10, 50
BATCH, PAUSE = 10, 1
MARK = 'ct state new meta skgid 77 ct mark set 1; ct mark 1 meta priority set "1:1"'
for command in (
    "tc qdisc add dev lo root handle 1: htb".split(),
    f"tc class add dev lo parent 1: classid 1:1 htb rate {MB_A_SECOND * 8}mbit quantum 60000".split(),
    ["nft", f"table ip slow {{ chain out {{ type filter hook output priority 0; {MARK}; }}; }}"],
):
    subprocess.run(command, check=True)

with cluster(shards=1, settings=["maxmemory=2gb"]) as (root, nodes), gw(nodes):
    c = C(8990)
    for i in range(15):
        assert set(c.pipeline([["SET", f"b{i}:{j}", os.urandom(100000)] for j in range(100)])) == {"OK"}
    waits, errors, done, value = {"read": [], "write": [], "bulk": []}, [], False, os.urandom(60000)

    def repeat(kind, commands, pause, delay=0):
        c = C(8990, 60)
        time.sleep(delay)
        while not done:
            began = time.time()
            errors.extend(r for r in c.pipeline(commands) if isinstance(r, Error))
            waits[kind].append(time.time() - began)
            time.sleep(max(0, began + pause - time.time()))

    jobs = [("bulk", [["SET", f"w{i}", value]] * BATCH, PAUSE, PAUSE * i / WRITERS) for i in range(WRITERS)]
    jobs += [("read", [["GET", "fare"]], 0.05), ("write", [["INCR", "n"]], 0.05)]
    threads = [threading.Thread(target=repeat, args=job) for job in jobs]
    [t.start() for t in threads]
    began, outcome = time.time(), "none"
    if CONTROL:
        time.sleep(15)
    else:
        try:
            argv = [QUORATE, "backup", "127.0.0.1:9000", root / "backup"]
            outcome = f"exit {subprocess.run(argv, group=77, capture_output=True, timeout=25).returncode}"
        except subprocess.TimeoutExpired:
            outcome = "still running"
    done, took = True, time.time() - began
    [t.join() for t in threads]
    longest = {kind: round(max(w), 2) for kind, w in waits.items()}
    end(
        longest["read"] < 2,
        f"backup: {outcome} after {took:.0f} s; longest waits {longest}; {len(waits['read'])} reads; errors {len(errors)} {errors[:1]}",
    )
