"""`quorate recover` must not bring a shard back empty beside a survivor that waits for its turn to take a full copy.

One machine is away while its shards take writes. When it returns, two of its nodes take full copies and the others wait.
The two in-sync nodes of a waiting node's shard then die, and come back without their logs and snapshots. The operator runs a plain `recover`.
With --control the waiting node is restarted before that.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, children, cluster, command_of, end, gw, signal_all, status, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    children() as spawn,
    cluster(shards=7, settings=[f"ring-folder={rings}", "backlog-memory=1mb"]) as (root, nodes),
):
    commands, by_id = {n["id"]: command_of(n) for n in nodes}, {n["id"]: n for n in nodes}
    away = [n for n in nodes if n["rack"] == nodes[-1]["rack"]]
    port = next(n["port"] for n in nodes if n not in away)
    with gw(nodes) as gateway:
        assert C(gateway.port).pipeline([("SET", f"hold:{i}", i) for i in range(7000)]) == ["OK"] * 7000
        signal_all(away, signal.SIGKILL)
        time.sleep(3)
        for batch in range(30):
            assert (
                C(gateway.port).pipeline([("SET", f"ballast:{batch}:{i}", b"x" * 100_000) for i in range(70)])
                == ["OK"] * 70
            )
    for n in nodes:
        if n not in away:
            C(n["port"])("BGSAVE")
    time.sleep(3)
    for n in away:
        n["pid"] = spawn(commands[n["id"]]).pid

    def find_waiting():
        global waiting
        phases = [(n["phase"], n) for n in status(port)["nodes"]]
        waiting = [n for phase, n in phases if phase == "waiting"]
        return waiting and sum(phase == "rebuilding" for phase, _ in phases) >= 2

    assert until(find_waiting, 20)
    last = max(waiting, key=lambda n: n["id"])
    survivor, shard = by_id[last["id"]], last["shard"]
    lost = [by_id[i] for s in status(port)["shards"] if s["shard"] == shard for i in s["in_sync"]]
    signal_all(lost, signal.SIGKILL)
    port = next(n["port"] for n in nodes if n not in away + lost)
    time.sleep(3)
    for n in lost:
        for file in [*Path(n["dir"]).glob("log-*"), *Path(n["dir"]).glob("snapshot*")]:
            file.unlink()
        spawn(commands[n["id"]])
    if CONTROL:
        os.kill(survivor["pid"], signal.SIGINT)
        time.sleep(1)
        spawn(commands[survivor["id"]])
    time.sleep(6)
    print(
        f"The survivor at {survivor['port']} is",
        [n["phase"] for n in status(port)["nodes"] if n["id"] == survivor["id"]],
        "and has",
        C(survivor["port"])("INFO", "keyspace").split()[-1],
    )
    said = tool("recover", f"127.0.0.1:{port}", "--yes", "--timeout", 20)[1]
    print(said)
    time.sleep(5)
    with gw([n for n in nodes if n not in lost]) as gateway:
        replies = C(gateway.port, 40).pipeline([("GET", f"hold:{i}") for i in range(7000)])
    right = sum(r == str(i) for i, r in enumerate(replies))
    print("Set aside:", [p.name for p in (root / "cluster").glob("*/overruled-*")])
    end(
        right == 7000 and "come back empty" not in said,
        f"{right} of 7000 keys that the survivor's machine had acknowledged are there, and {replies.count(None)} read as absent",
    )
