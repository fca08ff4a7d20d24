"""A small hash whose values are overwritten with longer ones must not end any node.

A hash gets 100 fields of one byte, and each is then set to 200 bytes. Ordinary SETs follow until the nodes
compact their logs by themselves. All settings are the defaults. The shard must go on serving, and must do so
after a restart too. With --control the fields have 200 bytes from the start.
"""

import contextlib
import json
import subprocess
import time

from kit import CONTROL, QUORATE, C, ask, cluster, end, owner, tool


def running(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def fill(nodes, megabytes):
    """Overwrites 16 keys, through any failover, and returns how many MB were acknowledged."""
    done, turn, last = 0, 0, time.time()
    while done < megabytes and time.time() < last + 12:
        turn += 1
        with contextlib.suppress(OSError):
            c = C(nodes[turn % 3]["port"], 5)
            while done < megabytes and c("SET", f"other:{done % 16}", b"v" * (1 << 20)) == "OK":
                done, last = done + 1, time.time()
        time.sleep(0.05)
    return done


def intact(nodes):
    for n in nodes:
        with contextlib.suppress(OSError):
            if ask(n["port"], "HVALS", "trip") == ["x" * 200] * 100:
                return True
    return False


with cluster(shards=1) as (root, nodes):
    c = C(owner(nodes, "trip")[0]["port"])
    for i in range(100):
        assert c("HSET", "trip", f"stop:{i}", "y" * 200 if CONTROL else "0") == 1
    for i in range(100):
        assert c("HSET", "trip", f"stop:{i}", "x" * 200) == 0
    written = fill(nodes, 400)
    time.sleep(5)
    dead = [sum(not running(n["pid"]) for n in nodes)]
    served = [intact(nodes)]
    for _ in range(2):
        tool("down", "--dir", root / "cluster")
        subprocess.run(
            [QUORATE, "up", "--dir", root / "cluster", "--detach", "--timeout", "10"], capture_output=True
        )
        nodes = json.loads((root / "cluster" / "nodes.json").read_text())
        time.sleep(5)
        dead.append(sum(not running(n["pid"]) for n in nodes))
        served.append(intact(nodes))
    end(
        not any(dead) and all(served),
        f"{written} of 400 MB were written. Dead nodes of 3, then and after each of two restarts: {dead}. The hash is served: {served}",
    )
