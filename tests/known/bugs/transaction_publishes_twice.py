"""At a shard that refuses writes, a transaction reads and publishes, while the gateway's links are reset (ss -K). No message may come twice.
--control kills no node, so the shard takes writes."""

import contextlib
import signal
import subprocess
import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

with cluster() as (root, nodes), gw(nodes) as g:
    primary, replicas = owner(nodes, "a")
    subscriber, c, heard, sent = C(primary["port"]), C(g.port, 40), [], 0
    subscriber("SSUBSCRIBE", "{a}c"), c("SET", "{a}k", 1)
    if not CONTROL:  # First a replica of each other shard, so that none can be borrowed.
        others = {r[3][1] for r in C(9000)("CLUSTER", "SLOTS") if r[2][1] != primary["port"]}
        for victims in [n for n in nodes if n["port"] in others], replicas[:1], replicas[1:]:
            signal_all(victims, signal.SIGKILL), time.sleep(1.5)
        assert C(primary["port"])("SET", "{a}k", 2).startswith("NOREPLICAS")

    def listen():
        with contextlib.suppress(OSError):
            while True:
                heard.append(subscriber.read()[-1])

    def reset():
        for _ in range(60):
            subprocess.run(
                f"ss -K -t dport = {primary['port']} and sport != {subscriber.s.getsockname()[1]}".split(),
                capture_output=True,
            )
            time.sleep(0.05)

    threading.Thread(target=listen, daemon=True).start()
    (resets := threading.Thread(target=reset)).start()
    while resets.is_alive():
        sent += 1
        c.pipeline([("MULTI",), ("GET", "{a}k"), ("SPUBLISH", "{a}c", sent), ("EXEC",)])
    time.sleep(0.3)
    end(len(heard) == len(set(heard)), f"{len(heard) - len(set(heard))} of {sent} messages came twice")
