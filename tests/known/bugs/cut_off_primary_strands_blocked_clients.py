"""Clients that wait in BLPOP, XREAD or XREADGROUP must not be stranded at a primary that is cut off and replaced.

The primary loses its paths to the other nodes, and clients still reach it. A replica takes over, and gets work.
Within 20 s each waiting client must get an answer, such as MOVED, or be closed. It needs nft and ss.
With --control the cut ends once the replica has taken over.
"""

import contextlib
import subprocess
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, until

WAITS = [
    ("BLPOP", "{t}:jobs", 0),
    ("XREAD", "BLOCK", 0, "STREAMS", "{t}:events", "$"),
    ("XREADGROUP", "GROUP", "g", "c", "BLOCK", 0, "STREAMS", "{t}:events", ">"),
]

with cluster(shards=3) as (root, nodes):
    primary, replicas = owner(nodes, "{t}")
    old = primary["port"]
    assert ask(old, "XGROUP", "CREATE", "{t}:events", "g", "$", "MKSTREAM") == "OK"
    waiting = {}
    for words in WAITS:
        waiting[words[0]] = C(old)
        waiting[words[0]].send(words)
    time.sleep(0.5)
    sockets = subprocess.run(["ss", "-tnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    own = {line.split()[3].rsplit(":", 1)[1] for line in sockets if f"pid={primary['pid']}," in line}
    ports = ",".join(own - {str(old)} | {str(old + 10000)})
    rules = "table inet cut { chain in { type filter hook input priority 0; th sport {%s} drop; th dport {%s} drop; }\n}"
    subprocess.run(["nft", "-f", "-"], input=rules % (ports, ports), text=True, check=True)
    began = time.time()
    assert until(lambda: owner(replicas + nodes, "{t}")[0]["port"] != old, 10)
    new = owner(replicas + nodes, "{t}")[0]["port"]
    assert until(lambda: ask(new, "RPUSH", "{t}:jobs", "job") == 1, 5)
    assert not isinstance(ask(new, "XADD", "{t}:events", "*", "a", 1), Error)
    if CONTROL:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    while waiting and time.time() < began + 20:
        for name, c in list(waiting.items()):
            if c.ready(0.1):
                with contextlib.suppress(OSError):
                    print(f"{name} got {c.read()!r} after {time.time() - began:.1f} s")
                del waiting[name]
    end(
        not waiting,
        f"Still waiting at the old primary: {list(waiting)}. A new BLPOP there gets {C(old)('BLPOP', '{t}:jobs', 1)!r}",
    )
