"""Creates a cluster of three shards up to 150 times, with no fault, beside busy loops. Its voters must stay the three primaries, one in each rack."""

import os
import subprocess
import tempfile
import time

from kit import C, children, end, events, status, tool, until

loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in os.sched_getaffinity(0)]
renewed = lopsided = 0
try:
    began = time.time()
    for turn in range(1, 151):
        with tempfile.TemporaryDirectory() as d, children() as spawn:
            ports = range(9000, 9009)
            for i, port in enumerate(ports):
                spawn(
                    [
                        "quorate",
                        "node",
                        f"--dir={d}/{i}",
                        f"--port={port}",
                        f"--rack=r{i % 3}",
                        f"--host=h{i % 3}",
                        "--maxmemory=64mb",
                        "--join=127.0.0.1:9000",
                        f"--ring-folder={tempfile.mkdtemp(dir='/dev/shm')}",
                    ]
                )
            assert until(
                lambda: (
                    len(status(9000)["nodes"]) == 9
                    if os.environ.get("KNOWN")
                    else all(C(p)("PING") for p in ports)
                ),
                20,
            )
            code, said = tool("create", *(f"127.0.0.1:{p}" for p in ports))
            assert not code, said
            time.sleep(0.3)
            if events(9000, "renewal"):
                renewed += 1
                lopsided += "seats, so" in tool("status", "127.0.0.1:9000")[1]
        if lopsided or time.time() - began > 100:
            break
finally:
    for p in loops:
        p.kill()
        p.wait()
end(
    not renewed,
    f"{renewed} of {turn} new clusters changed their voters with no fault; in {lopsided}, one rack then held a majority of them",
)
