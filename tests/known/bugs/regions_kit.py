"""What these reproductions of a standby's faults share."""

import contextlib
import os
import signal
import subprocess
import time

import kit
from standby_kit import EAST, WEST, at, must, nodes_in

NORTH = 9200


class Region:
    def __init__(self, root, port):
        self.root, self.port, self.at = root, port, at(port)

    @property
    def nodes(self):
        return nodes_in(self.root)

    def __call__(self, *words):
        return kit.ask(self.port, *words)


@contextlib.contextmanager
def region(port, shards=1, replicas=2, settings=(), memory="300mb"):
    with kit.cluster(
        shards=shards, port=port, replicas=replicas, settings=[f"maxmemory={memory}", *settings]
    ) as (root, _):
        try:
            yield Region(root, port)
        finally:
            for node in nodes_in(root):
                with contextlib.suppress(OSError):
                    if str(root) in open(f"/proc/{node['pid']}/cmdline").read():
                        os.kill(node["pid"], signal.SIGKILL)


@contextlib.contextmanager
def pair(east_shards=1, west_shards=1, **how):
    with region(EAST, east_shards, **how) as east, region(WEST, west_shards, **how) as west:
        must("standby", west.at, "--of", east.at)
        yield east, west


def tell(*args, timeout=150, **how):
    code, text = kit.tool(*args, timeout=timeout, stdin=subprocess.DEVNULL, **how)
    print(f"$ quorate {' '.join(map(str, args))}\n{text}\n[{code}]", flush=True)
    return code, text


def primary(place, key):
    return kit.C(kit.owner(place.nodes, key)[0]["port"])


def confirmed(place, *write, key=None):
    """Runs a write, and waits until the standby has it."""
    with contextlib.closing(primary(place, key or write[1])) as c:
        reply = c(*write)
        assert not isinstance(reply, kit.Error), reply
        assert c("WAITSTANDBY", 10000) == 1
        return reply


def served(reply):
    return not isinstance(reply, kit.Error)


def stale(port, *words):
    """One read after STALEREADS, following MOVED."""
    for _ in range(5):
        with contextlib.closing(kit.C(port, 5)) as c:
            reply = c.pipeline([("STALEREADS",), words])[1]
        if not (isinstance(reply, kit.Error) and reply.startswith("MOVED")):
            break
        port = int(reply.rsplit(":", 1)[1])
    return reply


def kill(nodes):
    kit.signal_all(nodes, signal.SIGSTOP)
    kit.signal_all(nodes, signal.SIGKILL)
    time.sleep(0.5)
