"""Small helpers for scripts that change a cluster's shape."""

import binascii
import os
import subprocess

from kit import QUORATE, C
from votes_kit import status


def timed(seconds, *args):
    """As `tool`, with the status None for a command that is still running after that time."""
    p = subprocess.Popen(
        [QUORATE, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        return (p.communicate(timeout=seconds)[0].strip(), p.returncode)[::-1]
    except subprocess.TimeoutExpired:
        p.kill()
        return None, p.communicate()[0].strip()


def port_of(node):
    return int(node["address"].rsplit(":", 1)[1])


def copies(port):
    """Each shard's in-sync ports, the primary's first."""
    s = status(port)
    by = {n["id"]: port_of(n) for n in s["nodes"]}
    return {x["shard"]: [by[i] for i in x["in_sync"]] for x in s["shards"]}


def slot_counts(port):
    return {s["shard"]: s["slot_count"] for s in status(port)["shards"]}


def slot(key):
    return binascii.crc_hqx(key.encode(), 0) % 16384


def key_in(first, last, skip=0):
    found = (f"k{i}" for i in range(10**7) if first <= slot(f"k{i}") <= last)
    return [next(found) for _ in range(skip + 1)][-1]


def fill(port, keys, size):
    """Spreads that many strings over all slots."""
    value = os.urandom(size)
    for first, last, primary, *_ in C(port)("CLUSTER", "SLOTS"):
        c, own = C(primary[1], 60), [f"f{i}" for i in range(keys) if first <= slot(f"f{i}") <= last]
        for i in range(0, len(own), 100):
            assert set(c.pipeline([("SET", k, value) for k in own[i : i + 100]])) == {"OK"}
