"""After a power cut under writes, one full disk of three still keeps its shard down, if that copy has the longest log.

Three shards of three copies. A write is in flight, on the primary's disk alone and not acknowledged, when every node is killed and the
rings are removed. Another file fills the primary's disk, and all nine start with their folders intact. With --control no write is in flight.
"""

import contextlib
import glob
import os
import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, signal_all, tool, until

with contextlib.ExitStack() as stack:
    rings = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    root, nodes = stack.enter_context(cluster(settings=["ring-folder=" + rings]))
    commands = [command_of(n) for n in nodes]
    assert ask(9000, "SET", "hold", "12.50") == "OK"
    primary, replicas = owner(nodes, "hold")
    at = next(n["port"] for n in nodes if n not in [primary, *replicas])
    c = C(primary["port"])
    signal_all(replicas, signal.SIGSTOP)
    if not CONTROL:
        c.send(("SET", "{hold}other", "in flight"))
    assert not c.ready(0.05)
    signal_all(nodes, signal.SIGKILL)
    time.sleep(0.5)
    for ring in glob.glob(rings + "/*"):
        os.remove(ring)
    folder, kept = primary["dir"], root / "kept"  # The folder moves, as it is, to a small disk of its own.
    shutil.move(folder, kept)
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "small-disk", folder], check=True)
    stack.callback(subprocess.run, ["umount", "-l", folder])
    subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
    subprocess.run(["dd", "if=/dev/zero", f"of={folder}/other-files", "bs=4k"], capture_output=True)
    spawn = stack.enter_context(children())
    started = [spawn(command, cwd=root) for command in commands]
    back = until(lambda: ask(at, "GET", "hold") == "12.50", 25)
    assert all(node.poll() is None for node in started), "a node did not start"
    if not back:
        print("GET:", ask(at, "GET", "hold"))
        print(tool("status", f"127.0.0.1:{at}")[1].partition("What is wrong:")[2])
        print(tool("recover", f"127.0.0.1:{at}", "--yes", "--timeout", 10)[1])
        started[nodes.index(primary)].kill()
        time.sleep(4)
        print("With that node stopped:", ask(at, "GET", "hold"))
end(
    back,
    f"The shard {'came back' if back else 'was still down after 25 s'}, with three intact folders and two healthy disks",
)
