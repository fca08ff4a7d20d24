"""150 nodes under a light load share one core with 60 busy loops, and a rack is killed. Every shard must have a new primary within 10 s, and no healthy node
may be declared FAIL. The control has no busy loops, and leaves the nodes all their cores. This script itself runs on the other cores, so it needs two or more."""

import json
import os
import signal
import subprocess
import time

from kit import CONTROL, QUORATE, C, cluster, end, signal_all, status, tool

core, *others = sorted(os.sched_getaffinity(0))
with cluster(shards=50, settings=["maxmemory=64mb"]) as (_, nodes):
    time.sleep(12)
    for n in [] if CONTROL else nodes:
        for thread in os.listdir(f"/proc/{n['pid']}/task"):
            os.sched_setaffinity(int(thread), [core])
    os.sched_setaffinity(0, others)
    rack = [n for n in nodes if n["rack"] == nodes[0]["rack"]]
    alive = [n for n in nodes if n not in rack]
    dead = {n["port"] for n in rack}
    loops = (
        []
        if CONTROL
        else [
            subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
            for _ in range(60)
        ]
    )
    loops.append(
        subprocess.Popen(
            [
                QUORATE,
                "bench",
                f"127.0.0.1:{alive[0]['port']}",
                "--rate",
                "2000",
                "--keys",
                "5000",
                "--duration",
                "60",
                "--threads",
                "1",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    try:
        time.sleep(10)
        led = sum(r[2][1] in dead for r in C(alive[0]["port"], 60)("CLUSTER", "SLOTS"))
        killed = time.time()
        signal_all(rack, signal.SIGKILL)
        time.sleep(40)
    finally:
        for p in loops:
            p.kill()
            p.wait()
    time.sleep(5)
    lines = tool("events", "--json", f"127.0.0.1:{alive[0]['port']}")[1].splitlines()
    every = [json.loads(line) for line in lines if line.startswith("{")]
    ids = {n["id"]: int(n["address"].rsplit(":", 1)[1]) for n in status(alive[0]["port"])["nodes"]}
    healthy = {e["node"] for e in every if e["kind"] == "fail" and ids[e["node"]] not in dead}

    def after(kind):
        return {
            e["shard"]: e["time_us"] / 1e6 - killed
            for e in reversed(every)
            if e["kind"] == kind and e["time_us"] / 1e6 > killed
        }

    planned = {e["shard"] for e in every if e["kind"] == "new-primary" and e.get("planned")} - {
        e["shard"] for e in every if e["kind"] == "new-primary" and not e.get("planned")
    }
    promoted = {shard: seconds for shard, seconds in after("take-over").items() if shard not in planned}
    slowest = max(promoted.values(), default=99)
    end(
        not healthy and len(promoted) >= led and slowest <= 10,
        f"{led} primaries died; {len(promoted)} shards got a new one, after {min(promoted.values(), default=99):.1f} to {slowest:.1f} s; "
        f"{len(healthy)} healthy nodes were declared FAIL",
    )
