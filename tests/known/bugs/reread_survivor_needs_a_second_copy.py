"""`quorate recover` says that a shard has a primary again, but it serves nothing: the survivor has reread its old files, and has no room to write them twice.

A shard of two copies holds 100 MB. Its replica is stopped, falls behind, and starts again on a disk with 60 MB free, so its full copy cannot
end. The primary is lost for good. The replica's files are whole, and the operator recovers the shard from them.
With --control the replica is restarted before the recovery, so that it reads those files at its start.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, signal_all, status, tool, until

with contextlib.ExitStack() as stack:
    rings = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    root, nodes = stack.enter_context(
        cluster(settings=[f"ring-folder={rings}", "compact-after=1mb", "maxmemory=1gb"], replicas=1)
    )
    primary, (replica,) = owner(nodes, "{a}")
    other = next(n for n in nodes if n not in (primary, replica))
    at, c, command = f"127.0.0.1:{other['port']}", C(primary["port"]), command_of(replica)

    def fill():
        return [c("SET", f"{{a}}{i}", os.urandom(1 << 20)) for i in range(100)]

    c("SET", "{a}hold", "12.50"), fill()
    signal_all([replica], signal.SIGTERM)
    time.sleep(3)
    for _ in range(5):
        fill()
    folder, kept = replica["dir"], root / "kept"  # The folder moves, as it is, to a small disk of its own.
    shutil.move(folder, kept)
    os.mkdir(folder)
    size = sum(f.stat().st_size for f in kept.rglob("*")) + (60 << 20)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small-disk", folder], check=True)
    stack.callback(subprocess.run, ["umount", "-l", folder])
    subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
    spawn = stack.enter_context(children())
    running = spawn(command)
    assert until(lambda: any(n["phase"] == "rebuilding" for n in status(other["port"])["nodes"]), 20), (
        "no full copy was seen"
    )
    signal_all([primary], signal.SIGKILL)
    time.sleep(2)
    if CONTROL:
        running.kill(), running.wait()
        spawn(command)
    time.sleep(4)
    code, said = tool("recover", at, "--yes", "--timeout", 15)
    print(said)
    served = until(lambda: ask(other["port"], "GET", "{a}hold") == "12.50", 20)
    print(tool("status", at))
    end(served, f"recover exited with {code}. GET: {ask(other['port'], 'GET', '{a}hold')}")
