"""Gateways whose packets can be blocked, in front of a Fleet."""

import re
import subprocess
import time
from pathlib import Path

from kit import QUORATE, until

GROUP = 54321  # Marks the gateways' packets.


class Gateways:
    def __init__(self, root, seeds=(9000, 9001, 9002)):
        self.log, self.all, self.seeds = (
            Path(root) / "gateway.log",
            [],
            ",".join(f"127.0.0.1:{p}" for p in seeds),
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for p in self.all:
            p.kill()
            p.wait()

    def start(self, *flags, port=8990, wait=True):
        before = self.text().count("is listening")
        self.all.append(
            subprocess.Popen(
                [QUORATE, "gateway", "--port", str(port), "--join", self.seeds, *map(str, flags)],
                stdout=subprocess.DEVNULL,
                stderr=self.log.open("a"),
                group=GROUP,
            )
        )
        assert not wait or until(lambda: self.text().count("is listening") > before, 15), self.text()
        return self.all[-1]

    def text(self):
        return self.log.read_text() if self.log.exists() else ""

    def relays(self):
        return [int(p) for p in re.findall(r"goes through the node at [\d.]+:(\d+)", self.text())]


def block(port, group=GROUP, how="drop"):
    """Until `heal`, the processes of that group cannot reach that client port."""
    rule = f"table ip block {{ chain out {{ type filter hook output priority 0; meta skgid {group} tcp dport {port} {how}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)


def copies_of(key, c):
    """The ports of the key's shard, the primary's first. `c` is a connection to a node."""
    slot = c("CLUSTER", "KEYSLOT", key)
    return next([x[1] for x in r[2:]] for r in c("CLUSTER", "SLOTS") if r[0] <= slot <= r[1])


def timed(c, *words):
    began = time.time()
    return c(*words), round(time.time() - began, 1)
