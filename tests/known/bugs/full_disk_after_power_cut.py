"""After a power cut, a shard must come back by itself once every copy's node is back and two have their logs.

Three shards of three copies. One replica's folder is on a small ext4 disk of its own (this needs a loop device). Every node is killed and the rings are removed,
as a power cut does. Another file fills that one disk, and all nine nodes start again with their folders intact. --control leaves the disk with room.
"""

import glob
import os
import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, ask, children, cluster, command_of, end, owner, signal_all, tool, until

rings = tempfile.mkdtemp(dir="/dev/shm")
disk = tempfile.mkdtemp(prefix="storage-disk-")
try:
    subprocess.run(
        f"truncate -s 64M {disk}.img && mkfs.ext4 -q -m 0 {disk}.img && mount -o loop {disk}.img {disk}",
        shell=True,
        check=True,
    )
    with cluster(settings=["ring-folder=" + rings]) as (root, nodes), children() as spawn:
        commands = [command_of(n) for n in nodes]
        assert ask(9000, "SET", "hold", "12.50") == "OK"
        _, (replica, _) = owner(nodes, "hold")
        signal_all(nodes, signal.SIGKILL)
        time.sleep(0.5)
        for ring in glob.glob(rings + "/*"):
            os.remove(ring)
        shutil.move(replica["dir"], disk + "/node")
        os.symlink(disk + "/node", replica["dir"])
        if not CONTROL:
            subprocess.run(
                f"sync -f {disk}; for size in 1M 1k; do dd if=/dev/zero bs=$size >> {disk}/other; sync -f {disk}; done",
                shell=True,
                stderr=subprocess.DEVNULL,
            )
        started = [spawn(command, cwd=root) for command in commands]
        back = until(lambda: ask(9000, "GET", "hold") == "12.50", 40)
        assert all(node.poll() is None for node in started), "a node did not start"
        print("GET:", ask(9000, "GET", "hold"))
        if not back:
            print(tool("status", "127.0.0.1:9000")[1])
            print(tool("recover", "127.0.0.1:9000", "--yes", "--timeout", 10)[1])
finally:
    subprocess.run(["umount", "-l", disk])
    os.remove(disk + ".img")
    os.rmdir(disk)
    shutil.rmtree(rings)
end(
    back,
    f"The shard {'came back' if back else 'was still down after 40 s'}, with three intact folders and two healthy disks",
)
