"""Three former voters, now replicas, return from cold backups and start first. All other folders are intact."""

import contextlib
import os
import shutil
import signal
import time

from kit import C, ask, children, cluster, command_of, end, owner, tool, until

KEYS = "b", "c", "a"
with cluster() as (root, nodes), children() as spawn:
    argv = {n["port"]: command_of(n) for n in nodes}

    def get(port):
        return [ask(port, "GET", k) for k in KEYS]

    for k in KEYS:
        ask(9000, "SET", k, "old")
    old = [owner(nodes, k)[0] for k in KEYS]
    tool("down", "--dir", root / "cluster")
    for n in old:
        shutil.copytree(n["dir"], n["dir"] + ".old")
    running = {port: spawn(a) for port, a in argv.items()}
    until(lambda: tool("status", "--strict", "127.0.0.1:9000")[0] == 0, 20)
    racks = sorted({n["rack"] for n in nodes})
    for k, was in zip(KEYS, old):
        p, replicas = owner(nodes, k)
        heir = next(n for n in (p, *replicas) if n["rack"] == racks[(racks.index(was["rack"]) + 1) % 3])
        C(heir["port"])("CLUSTER", "FAILOVER")
    time.sleep(2.5)
    acked = [ask(9000, "SET", k, "new") for k in KEYS]
    for p in running.values():
        p.send_signal(signal.SIGSTOP)
    for p in running.values():
        p.kill()
        p.wait()
    for n in old:
        shutil.rmtree(n["dir"])
        os.rename(n["dir"] + ".old", n["dir"])
    for turn in range(4):
        early = [spawn(argv[n["port"]]) for n in old]
        time.sleep(1.7)
        if turn < 3:
            for p in early:
                p.kill()
                p.wait()
    alone = []
    for n, k in zip(old, KEYS):
        with contextlib.suppress(OSError):
            alone.append(C(n["port"], 4)("GET", k))
    for n in nodes:
        if n not in old:
            spawn(argv[n["port"]])
    until(lambda: get(9000) == ["new"] * 3, 15)
    after = get(9000)
    end(
        acked == ["OK"] * 3 and "old" not in alone and after == ["new"] * 3,
        f"alone they answer {[a[:9] for a in alone]}; with all nodes back {[a[:9] for a in after]}",
    )
