"""A node whose disk is full must wait for room, also if its log is damaged, and must keep one set of damaged files.

A lone node's log gets one flipped bit, its disk (a tmpfs of 20 MB) is filled, and it is started three times. Run it in a mount namespace of its own (`lab`).
--control leaves the disk with room.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, children, end, tool

with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", root], check=True)
    try:
        with children() as spawn:
            folder = Path(root) / "n"

            def start():
                return (spawn(["quorate", "node", "--port", "9000", "--dir", folder]), time.sleep(1.5))[0]

            node = start()
            assert tool("create", "--replicas", 0, "127.0.0.1:9000")[0] == 0
            c = C(9000)
            assert all(c("SET", i, "v" * 100) == "OK" for i in range(1000))
            node.kill(), node.wait()
            log = next(folder.glob("log-*"))
            data = bytearray(log.read_bytes())
            data[len(data) // 10] ^= 1
            log.write_bytes(data)
            if not CONTROL:
                os.system(f"cat /dev/zero > {root}/filler 2> /dev/null")
            exits = 0
            for _ in range(3):
                node = start()
                exits += node.poll() is not None
                node.kill(), node.wait()
            kept = len(list(folder.glob("damaged-*")))
    finally:
        subprocess.run(["umount", root])
    end(
        exits == 0 and kept <= 1, f"the node exited in {exits} of 3 starts, and left {kept} damaged-N folders"
    )
