"""Pipelines of list, set, sorted-set, stream and HyperLogLog commands, for which `quorate bench` has no workload.

Every server gets the same requests, fresh for each invocation, and must give the same answers.
"""

import contextlib
import random
import socket
import time
import zlib
from collections.abc import Iterable

from .load import Figures, Setup
from .servers import Shard

CONNECTIONS = 16
PIPELINE = 32
SIZES = {"small": 10, "large": 5000}
SEED = random.getrandbits(64)

# In these, {k} is a key, {j} another in its slot, {m} a member's number, and {n} counts up from the size.
FILLING = {
    "lists": "RPUSH {k} job-{m}",
    "sets": "SADD {k} rider-{m}",
    "zsets": "ZADD {k} {m} rider-{m}",
    "streams": "XADD {k} {m}-1 trip t{m} state arrived",
    "sketches": "PFADD {k} rider-{m}",
}
WORKLOADS = {
    "lists-queue": "LPUSH {k} job-{n}; RPOP {k}; RPUSH {k} job-{n}; LMOVE {k} {k} LEFT RIGHT; LPOP {k}",
    "lists-index": "LINDEX {k} {m}; LSET {k} {m} job-{n}; LRANGE {k} 0 9; LLEN {k}",
    "lists-search": "LPOS {k} job-{m}; LREM {k} 1 job-{m}; RPUSH {k} job-{m}",
    "sets-members": "SREM {k} rider-{m}; SISMEMBER {j} rider-{m}; SADD {k} rider-{m}; SCARD {k}",
    "sets-whole": "SMEMBERS {k}; SINTERCARD 2 {k} {j}; SUNIONSTORE {k} {k} {j}",
    "zsets-read": "ZSCORE {k} rider-{m}; ZRANK {k} rider-{m}; ZRANGE {k} {m} +inf BYSCORE LIMIT 0 10",
    "zsets-queue": "ZADD {k} {n} job-{n}; ZPOPMIN {k}",
    "zsets-whole": "ZRANGE {k} 0 -1 WITHSCORES; ZUNIONSTORE {k} 2 {k} {j} AGGREGATE MAX",
    "streams-read": "XRANGE {k} {m} + COUNT 10; XREVRANGE {k} + - COUNT 1; XLEN {k}",
    "streams-group": "XADD {k} {n}-1 trip t{n} state paid; XREADGROUP GROUP g c STREAMS {k} >; XACK {k} g {n}-1",
    "sketches-add": "PFADD {k} rider-{n}; PFADD {j} rider-{m}",
    "sketches-count": "PFADD {k} rider-{n}; PFCOUNT {k}; PFCOUNT {j}",
    "sketches-union": "PFCOUNT {k} {j}; PFADD {j} rider-{n}; PFMERGE {k} {j}",
}
answers: dict[tuple[str, int], int] = {}


def pipelines(commands: Iterable[str]) -> list[bytes]:
    """Each ends in a PING, which marks the end of its replies."""
    encoded = [
        f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
        for words in map(str.split, commands)
    ]
    return [
        "".join([*encoded[first : first + PIPELINE], "*1\r\n$4\r\nPING\r\n"]).encode()
        for first in range(0, len(encoded), PIPELINE)
    ]


def exchange(connections: list[socket.socket], work: list[list[bytes]]) -> list[bytes]:
    replies = []
    for turn in zip(*work, strict=True):
        for connection, pipeline in zip(connections, turn, strict=True):
            connection.sendall(pipeline)
        for connection in connections:
            reply = bytearray()
            while not reply.endswith(b"+PONG\r\n"):
                reply += connection.recv(1 << 20) or b"-closed\r\n+PONG\r\n"
            if reply.startswith(b"-") or b"\r\n-" in reply:
                raise RuntimeError(f"an error among {bytes(reply[:300])!r}")
            replies.append(bytes(reply))
    return replies


def measure(workload: str, size: int, shard: Shard, setup: Setup) -> Figures:
    rng = random.Random(SEED)
    family = workload.split("-")[0]
    pairs = max(1, setup.keys // (2 * CONNECTIONS * size))
    slow = size > 100 and workload.endswith(("whole", "search", "union"))
    rounds = 10 if slow and workload.endswith("whole") else 500 if slow else 5000
    filling, traffic = [], []
    for connection in range(CONNECTIONS):
        keys = [f"{{{connection}.{pair}}}{side}" for pair in range(pairs) for side in "ab"]
        commands = [FILLING[family].format(k=key, m=member) for key in keys for member in range(size)]
        commands += [f"XGROUP CREATE {key} g $" for key in keys if family == "streams"]
        filling.append(pipelines(commands))
        commands = []
        for number in range(size, size + rounds):
            index = int(len(keys) * rng.random() ** 5)  # Close to Zipf 0.8.
            fields = {"k": keys[index], "j": keys[index ^ 1], "m": rng.randrange(size), "n": number}
            commands += WORKLOADS[workload].format(**fields).split("; ")
        traffic.append(commands)

    work = [pipelines(commands) for commands in traffic]
    with contextlib.ExitStack() as stack:
        address = (shard.primary.host, shard.primary.port)
        connections = [stack.enter_context(socket.create_connection(address, 120)) for _ in traffic]
        exchange(connections, filling)
        time.sleep(0.5)
        before = shard.cpu_seconds()
        replies = exchange(connections, work)
        time.sleep(0.2)  # A peer's replicas may still be applying.
        seconds = shard.cpu_seconds() - before
    checksum = zlib.crc32(b"".join(line for reply in replies for line in sorted(reply.split(b"\r\n"))))
    if answers.setdefault((workload, size), checksum) != checksum:
        raise RuntimeError("its answers differ from those of the first run")
    return {"ops/cpu-s": sum(map(len, traffic)) / seconds}
