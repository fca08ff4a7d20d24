"""A node that is started on a copy of a killed node's folder must not remove the original's ring.

A shard with `ack-after memory` is killed under writes. The operator copies each folder and starts the copies for a rehearsal,
in a network of their own, and stops them. Then the real nodes start: they must come back by themselves, with every write.
With --control the copies have a ring folder of their own.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, Error, ask, cluster, command_of, end, owner, signal_all, tool

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    tempfile.TemporaryDirectory(dir="/dev/shm") as other_rings,
    cluster(shards=1, settings=[f"ring-folder={rings}", "ack-after=memory"]) as (root, nodes),
):
    c = C(owner(nodes, "k")[0]["port"])
    commands = [command_of(n) for n in nodes]
    for _ in range(3000):
        acknowledged = c("INCR", "k")
    for number in signal.SIGSTOP, signal.SIGKILL:
        signal_all(nodes, number)
    time.sleep(0.5)
    before = set(os.listdir(rings))
    rehearsal = "ip link set lo up; "
    for n, command in zip(nodes, commands):
        command[0], command[command.index("--dir") + 1] = (
            str(QUORATE),
            shutil.copytree(n["dir"], root / f"copy-{n['port']}"),
        )
        rehearsal += f"timeout -s INT 4 {' '.join(map(str, command))} --ring-folder {other_rings if CONTROL else rings} & "
    subprocess.run(["unshare", "-n", "sh", "-c", rehearsal + "wait"], capture_output=True, timeout=30)
    removed = before - set(os.listdir(rings))
    subprocess.run(
        [QUORATE, "up", "--dir", root / "cluster", "--detach", "--timeout", "10"], capture_output=True
    )
    got = ask(9000, "GET", "k")
    if isinstance(got, Error):
        print(got)
        tool("recover", "127.0.0.1:9000", "--yes")
    end(
        got == str(acknowledged),
        f"{len(removed)} of {len(before)} rings were removed. {acknowledged} was acknowledged, and the real cluster has {ask(9000, 'GET', 'k')}",
    )
