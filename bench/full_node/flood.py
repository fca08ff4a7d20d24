"""Many clients that take all the memory that they can."""

import contextlib
import resource
import socket
import time

from harness import wait_until

from .shard import Shard

REQUESTS = {
    "idle": b"PING\r\n",
    "unread": b"READONLY\r\n" + b"GET {big}\r\n" * 20,
    "unfinished": b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$5000000\r\n" + b"x" * 4_000_000,
}


def flood(shard: Shard, address: str, kind: str, clients: int) -> None:
    """Each sends as much of its request as the server takes, and reads nothing. A bystander must be served."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    wait_until(lambda: shard.call("SET", "{big}", b"x" * 500_000), "room for a write")
    with shard.connect(address) as bystander, shard.connect(shard.primary()) as writer:
        with contextlib.ExitStack() as stack:
            left: dict[socket.socket, memoryview] = {}
            for _ in range(clients):
                with contextlib.suppress(OSError):
                    client = stack.enter_context(shard.connect(address)).socket
                    client.setblocking(False)
                    left[client] = memoryview(REQUESTS[kind])
            shard.counts["connected"] += len(left)
            for _ in range(30):
                for client, rest in left.items():
                    with contextlib.suppress(OSError):
                        left[client] = rest[client.send(rest[: 256 << 10]) :] if rest else rest
                time.sleep(0.1)
                shard.counts["writes"] += 1
                shard.counts["refused below maxmemory"] += not writer.call("SET", "bystander", 1)
                assert bystander.call("PING") == "PONG"
        time.sleep(2)
        assert bystander.call("ECHO", "x" * 2_000_000) == "x" * 2_000_000
