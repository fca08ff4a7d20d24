"""What the standby's reproductions share."""

import contextlib
import json
import os
import signal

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
