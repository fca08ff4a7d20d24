"""`quorate recover` calls three intact copies "gone", and brings their shard back empty, because their disks are full.

A shard takes 1,000 writes. Its three nodes stop cleanly, and start again on disks that have no room left. The shard stays down,
so the operator runs `quorate recover`, with neither --shard nor --all. Room is then made on the disks.
With --control the disks are never full. It mounts three small tmpfs, so it needs root.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, signal_all, tool, until

with contextlib.ExitStack() as stack:
    rings = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    root, nodes = stack.enter_context(cluster(settings=[f"ring-folder={rings}"]))
    primary, replicas = owner(nodes, "{a}")
    copies = [primary, *replicas]
    other = next(n for n in nodes if n not in copies)
    at = f"127.0.0.1:{other['port']}"
    assert C(primary["port"]).pipeline([("SET", f"{{a}}{i}", i) for i in range(1000)]) == ["OK"] * 1000
    commands = [command_of(n) for n in copies]
    signal_all(copies, signal.SIGINT)
    time.sleep(3)
    for n in copies:  # Each folder moves, as it is, to a small disk of its own.
        folder, kept = n["dir"], root / f"kept-{n['port']}"
        shutil.move(folder, kept)
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tools-disk", folder], check=True)
        stack.callback(subprocess.run, ["umount", "-l", folder])
        subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={folder}/other-files", "bs=4k", f"count={1 if CONTROL else 30000}"],
            capture_output=True,
        )
    spawn = stack.enter_context(children())
    for command in commands:
        spawn(command)
    time.sleep(6)
    print(tool("status", at)[1].partition("What is wrong:")[2])
    code, said = tool("recover", at, "--yes", "--timeout", 15)
    print(said)
    for n in copies:
        os.unlink(f"{n['dir']}/other-files")
    until(lambda: tool("status", at)[0] == 0, 20)
    time.sleep(3)
    replies = [ask(other["port"], "GET", f"{{a}}{i}") for i in range(0, 1000, 10)]
    right = sum(r == str(10 * i) for i, r in enumerate(replies))
    end(
        right == 100,
        f"recover exited with {code}. With room on every disk again, {right} of 100 acknowledged keys are there, "
        f"and {replies.count(None)} read as absent",
    )
