"""A gateway that missed the removal of a shard must not refuse writes during later, healthy reshardings.

A gateway is away for a second (stopped, with its connections reset) while the cluster shrinks from four shards to three. It
then serves as usual. For 70 s, with no further fault, the cluster grows and shrinks again under a few writers.
Right: no writer gets an error. With --control the gateway is never away. It needs ss -K.
"""

import signal
import subprocess
import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw, tool

with cluster(shards=4) as (root, nodes), gw(nodes) as g:
    seed = f"127.0.0.1:{nodes[0]['port']}"
    loader = C(g.port, 60)
    for batch in range(30):
        loader.pipeline([("SET", f"trip:{batch}:{i}", "x" * 4000) for i in range(1000)])
    if not CONTROL:
        g.send_signal(signal.SIGSTOP)
        for line in subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines():
            if f"pid={g.pid}," in line:
                subprocess.run(
                    ["ss", "-K", "src", line.split()[3], "dst", line.split()[4]], capture_output=True
                )
    assert tool("reshard", "--yes", "--shards", 3, seed)[0] == 0
    time.sleep(1)
    g.send_signal(signal.SIGCONT)
    time.sleep(3)

    errors, limit = [], time.time() + 70

    def write(number):
        c = C(g.port, 40)
        while time.time() < limit:
            started = time.time()
            replies = c.pipeline([("INCR", f"fare:{number}:{i}") for i in range(20)])
            errors.extend((time.time() - started, r) for r in replies if isinstance(r, Error))

    writers = [threading.Thread(target=write, args=(n,)) for n in range(4)]
    for w in writers:
        w.start()
    moves = 0
    while time.time() < limit and not errors:
        assert tool("reshard", "--yes", "--shards", (4, 3)[moves % 2], seed)[0] == 0
        moves += 1
        time.sleep(0.5)
    limit = 0
    for w in writers:
        w.join()
    end(
        not errors,
        f"{len(errors)} errors in {moves} reshardings"
        + (f"; the first, after {errors[0][0]:.3f} s: {errors[0][1]}" if errors else ""),
    )
