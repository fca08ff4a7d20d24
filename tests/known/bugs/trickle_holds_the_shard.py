"""A shard has two copies (`--replicas 1`), and a healthy spare is free. The replica's TCP to other nodes is shaped to 20 KB/s each way, under writes of 1 KB from 100 clients
of a gateway. Within 40 s the shard must be quick again, and must not rest on the sick node alone. The control has no cap. It needs nft and tc."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, children, command_of, end, gw, owner, status, tool


def firewall(*rules):
    """Replaces the rules of this script's own network. A packet is dropped as it arrives, so its sender is not told."""
    text = "flush ruleset\ntable inet t {\nchain i {\ntype filter hook input priority 0;\nmeta mark 9 drop\n}\nchain o {\ntype filter hook output priority 0;\n"
    text += "\n".join(rule.replace(" drop", " meta mark set 9") for rule in rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


@contextlib.contextmanager
def with_spares(shards, spares, *flags):
    """As `cluster`, with spare nodes."""
    with tempfile.TemporaryDirectory() as d:
        try:
            code, said = tool(
                "up",
                "--shards",
                shards,
                "--spares",
                spares,
                "--port",
                9000,
                "--dir",
                f"{d}/cluster",
                "--detach",
                *flags,
            )
            assert code == 0, said
            yield Path(d), json.load(open(f"{d}/cluster/nodes.json"))
        finally:
            tool("down", "--dir", f"{d}/cluster")


def regroup(node, spawn):
    """Restarts a node in group 4242, by which the firewall can tell its sockets."""
    argv = command_of(node)
    os.kill(node["pid"], signal.SIGTERM)
    time.sleep(2)
    node["pid"] = spawn(argv, group=4242).pid
    tool("wait", f"127.0.0.1:{node['port']}", timeout=30)


subprocess.run(
    "ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb && for c in 1 2; do tc class add dev lo parent 1: classid 1:$c htb rate 160kbit; done",
    shell=True,
    check=True,
)
with with_spares(3, 0, "--replicas", 1) as (root, nodes), gw(nodes) as g, children() as spawn:
    p, (x,) = owner(nodes, "k")
    spare = command_of(x)
    its_links = "meta skgid 4242 tcp dport 19000-19999 ct mark set 1"
    bus = x["port"] + 10000
    firewall(its_links)
    regroup(x, spawn)
    assert owner(nodes, "k") == (p, [x])
    spare[spare.index("--port") + 1] = "9100"
    spare[spare.index("--dir") + 1] += ".spare"
    spare[spare.index("--host") + 1] = "fresh"
    spawn(spare)
    time.sleep(2)
    stop = time.time() + 42

    def load():
        c = C(g.port, 90)
        while time.time() < stop:
            c("SET", "{k}big", os.urandom(1000))
            time.sleep(0.1)

    for _ in range(100):
        background(load)
        time.sleep(0.003)
    time.sleep(2)
    if not CONTROL:
        firewall(
            its_links,
            "ct mark 1 ct direction reply meta priority set 1:1",
            "ct mark 1 ct direction original meta priority set 1:2",
            f"tcp dport {bus} meta priority set 1:1",
            f"tcp sport {bus} meta priority set 1:2",
        )
    c, waits, alone = C(g.port, 60), [], 0
    while time.time() < stop:
        began = time.time()
        r = c("INCR", "k")
        waits.append(round(time.time() - began, 1))
        time.sleep(1)
        alone = (
            alone + 1
            if isinstance(r, int) and [x["id"]] in [s["in_sync"] for s in status(p["port"])["shards"]]
            else 0
        )
    print(tool("status", f"127.0.0.1:{p['port']}")[1].split("\n")[-1])
    end(
        waits[-1] < 1 and not alone,
        f"a small write waited {max(waits)} s at most, and {waits[-1]} s at last; for the last {alone} s the sick node was the only copy, and acknowledged writes",
    )
