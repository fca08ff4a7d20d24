"""What the standby's reproductions share."""

import contextlib
import json
import os
import signal
import time

import kit

EAST, WEST = 9000, 9100


def at(port):
    return f"127.0.0.1:{port}"


def must(*args):
    code, text = kit.tool(*args, timeout=100)
    print(f"$ quorate {' '.join(map(str, args))}\n{text}", flush=True)
    assert code == 0, text
    return text


@contextlib.contextmanager
def pair(east_shards=1, west_shards=1, east_settings=(), west_settings=(), replicas=2):
    """Yields the folder and nodes of a source, and those of its standby."""
    limit = ["maxmemory=400mb"]
    with (
        kit.cluster(shards=east_shards, port=EAST, replicas=replicas, settings=[*limit, *east_settings]) as (
            east_root,
            east,
        ),
        kit.cluster(shards=west_shards, port=WEST, replicas=replicas, settings=[*limit, *west_settings]) as (
            west_root,
            west,
        ),
    ):
        must("standby", at(WEST), "--of", at(EAST))
        try:
            yield east_root, east, west_root, west
        finally:
            for node in nodes_in(east_root) + nodes_in(west_root):
                with contextlib.suppress(OSError):
                    os.kill(node["pid"], signal.SIGCONT)


def nodes_in(root):
    return json.loads((root / "cluster" / "nodes.json").read_text())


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


def start_again(root):
    """Starts a cluster of either role again, and waits until it answers."""
    kit.tool("up", "--dir", root / "cluster", "--detach", "--timeout", 2)
    port = nodes_in(root)[0]["port"]
    assert kit.until(
        lambda: (
            kit.tool("wait", at(port), "--timeout", 5)[0] == 0
            or "cluster_state:ok" in kit.ask(port, "CLUSTER", "INFO")
        ),
        40,
    )
