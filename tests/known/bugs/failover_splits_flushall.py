"""A lone FLUSHALL must survive the loss of its primary's machine wholly or not at all.

A shard holds 50,000 keys. The primary's machine fails while it sends FLUSHALL to its replicas: the network carries about 60 KB
more on each link, and then nothing. It needs nft and ss. With --control the network carries 1 MB more.
"""

import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, ask, cluster, end, owner, until

KEYS = 50_000
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "8192"], check=True)

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    primary, replicas = owner(nodes, "k")
    c = C(primary["port"])
    assert c.pipeline([("SET", f"k{i}", i) for i in range(KEYS)]) == ["OK"] * KEYS
    sockets = [
        line.split()
        for line in subprocess.run(
            ["ss", "-tnpH"], capture_output=True, text=True, check=True
        ).stdout.splitlines()
    ]
    links = [[end.rsplit(":", 1)[1] for end in s[3:5]] for s in sockets if f"pid={primary['pid']}," in s[-1]]
    rules = "\n".join(
        f"tcp sport {a} tcp dport {b} quota over {1000 if CONTROL else 60} kbytes drop" for a, b in links
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table inet cut {{ chain in {{ type filter hook input priority 0;\n{rules}\n}}\n}}",
        text=True,
        check=True,
    )
    c.send(("FLUSHALL",))
    time.sleep(0.1)
    os.kill(primary["pid"], signal.SIGKILL)
    assert until(lambda: ask(replicas[0]["port"], "DEL", "probe") == 0, 15)
    left = ask(owner(replicas, "k")[0]["port"], "DBSIZE")
    end(left in (0, KEYS), f"After the failover the shard has {left} of its {KEYS} keys")
