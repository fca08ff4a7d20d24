"""A node that was killed several times while it loaded must start again by itself.

A lone node with 150 MB has a `ring-folder` of 64 MB, the size of a container's /dev/shm (this mounts a tmpfs). It is killed 16 times while it loads, as a
start-up probe or a memory limit would do, and then left to start. --control lets it finish loading before each kill.
"""

import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, ask, children, cluster, command_of, end, until

rings = tempfile.mkdtemp(prefix="storage-rings-")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "storage-rings", rings], check=True)
try:
    with (
        cluster(shards=1, replicas=0, settings=["ring-folder=" + rings, "maxmemory=1gb"]) as (root, (node,)),
        children() as spawn,
    ):
        command, c = command_of(node), C(9000)
        for i in range(0, 150_000, 1000):
            c.pipeline([("SET", f"k{j}", "v" * 1000) for j in range(i, i + 1000)])

        def serves():
            return ask(9000, "STRLEN", "k149999") == 1000

        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
        for _ in range(16):
            run = spawn(command, cwd=root)
            while run.poll() is None and not until(serves if CONTROL else lambda: C(9000)("PING"), 0.001):
                pass
            run.kill()
            run.wait()
        left = len(os.listdir(rings))
        last = subprocess.Popen(
            command, executable=QUORATE, cwd=root, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        back = until(serves, 10)
        last.kill()
        said = last.communicate()[0].strip().splitlines()[-1]
finally:
    subprocess.run(["umount", "-l", rings])
    os.rmdir(rings)
end(back, f"Rings left: {left}. The node {'serves again' if back else 'does not start: ' + said}")
