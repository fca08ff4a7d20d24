"""One machine of rack r1 is labelled R1. The cluster must survive that rack's loss, or the node must refuse the label."""

import tempfile
import time

from kit import ask, children, end, tool, until

with tempfile.TemporaryDirectory() as d, children() as spawn:
    labels = [
        (host, rack) for host, rack in zip("abcdef", ("r1", "R1", "r2", "r2", "r3", "r3")) for _ in range(2)
    ]
    started = [
        spawn(
            [
                "quorate",
                "node",
                f"--dir={d}/{i}",
                f"--port={9200 + i}",
                f"--host={h}",
                f"--rack={r}",
                "--maxmemory=100mb",
            ]
        )
        for i, (h, r) in enumerate(labels)
    ]
    time.sleep(1)
    code, said = tool("create", "--timeout", 10, *(f"127.0.0.1:{9200 + i}" for i in range(12)))
    if code:
        end("R1" in said, f"create refuses: {said[-120:]}")
    time.sleep(3)
    for p in started[:4]:
        p.kill()
    back = until(lambda: [ask(9204, "SET", k, "1") for k in "abcd"] == ["OK"] * 4, 10)
    end(back, f"every shard takes writes after the rack's loss: {back}")
