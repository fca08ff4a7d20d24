"""A shard holds 300 MB, and 16 clients overwrite it in pipelines of four 100 KB values, at up to 80 MB/s. One replica is killed, and returns 2 s later on a link of
100 Mbit/s (12 MB/s). After 90 s it must be in sync, or have caught up and been set aside, or else the shard must have half of its pace back. In the control its link is not capped.
It needs tc, nft and 5 GB of disk."""

import contextlib
import os
import random
import subprocess
import tempfile
import threading
import time

from kit import CONTROL, QUORATE, C, ask, children, end, owner, tool, until

KEYS, VALUE, SECONDS, done = 3000, os.urandom(100_000), int(os.environ.get("SECONDS_WATCHED", 90)), []


def client():
    with contextlib.suppress(OSError):
        c = C(primary["port"])
        while True:
            done.append(
                c.pipeline([["SET", f"k{random.randrange(KEYS)}", VALUE] for _ in range(4)]).count("OK")
            )
            time.sleep(0.06)


def pace(seconds):
    """In MB/s."""
    done.clear()
    time.sleep(seconds)
    return round(sum(done) / 10 / seconds)


def start(i, **how):
    return spawn(
        [
            QUORATE,
            "node",
            "--dir",
            f"{d}/{i}",
            "--port",
            str(9000 + i),
            "--rack",
            f"r{i}",
            "--host",
            f"h{i}",
            "--maxmemory",
            "600mb",
        ],
        **how,
    )


subprocess.run(
    "tc qdisc add dev lo root handle 1: htb default 1 && tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 65000 && "
    "tc class add dev lo parent 1: classid 1:2 htb rate 100mbit quantum 65000",
    shell=True,
    check=True,
)
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,  # Connections that processes of group 77 open take the slow class.
    input="table ip m { chain c { type filter hook output priority 0;\nct state new meta l4proto tcp meta skgid 77 ct mark set 7\nct mark 7 meta priority set 1:2\n}\n}",
)
with tempfile.TemporaryDirectory() as d, children() as spawn:
    nodes = [{"port": 9000 + i, "process": start(i)} for i in range(3)]
    assert tool("create", *(f"127.0.0.1:{n['port']}" for n in nodes))[0] == 0
    assert until(lambda: ask(9000, "SET", "k", 1) == "OK", 10)
    primary, (replica, _) = owner(nodes, "k")
    c = C(primary["port"])
    for i in range(0, KEYS, 100):
        assert set(c.pipeline([["SET", f"k{i + j}", VALUE] for j in range(100)])) == {"OK"}
    for _ in range(16):
        threading.Thread(target=client, daemon=True).start()
    before = pace(4)
    replica["process"].kill()
    replica["process"].wait()
    time.sleep(2)
    start(replica["port"] - 9000, group=0 if CONTROL else 77)
    after = [pace(5) for _ in range(SECONDS // 5)]
    admitted = "admitted" in tool("events", f"127.0.0.1:{primary['port']}")[1]
    end(
        admitted or after[-1] > before / 2,
        f"MB/s before: {before}; in each 5 s after: {after}; the replica was admitted: {admitted}",
    )
