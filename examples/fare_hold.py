#!/usr/bin/python3
"""Holds a fare against a rider's balance exactly once, however often the request has to be sent.

    examples/fare_hold.py HOST:PORT [--holds 1000]

Kill or pause nodes while it runs: the balance at the end is still right. It needs redis-py.
"""

import argparse
import os
import random
import signal
import sys
import threading
import time
import uuid
from typing import Any

from redis.cluster import RedisCluster
from redis.exceptions import ClusterError, ConnectionError, RedisClusterException, RedisError, TimeoutError

# Returns the balance that is left, or -1 if it does not cover the fare.
HOLD = """
if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[2]) then return -1 end
redis.call('HSET', KEYS[2], ARGV[1], ARGV[2])
return redis.call('DECRBY', KEYS[1], ARGV[2])
"""
# A token must outlive every retry of its request, with room for a message that is delayed on its way.
GIVE_UP_AFTER_SECONDS = 60
TOKEN_LIFE_MS = 600_000


def worth_retrying(error: Exception) -> bool:
    """Whether the outcome is unknown, or the request was refused for now. Under ONCE, both are safe."""
    lost = (ConnectionError, TimeoutError, ClusterError, RedisClusterException)
    return isinstance(error, lost) or str(error).startswith(("INDOUBT", "NOREPLICAS"))


class Fares:
    def __init__(self, host: str, port: int) -> None:
        self.seeds = [(host, port)]
        self.client: Any = None

    def connect(self) -> Any:
        """Reads the map from any node. Without timeouts a client would wait for ever on a frozen one."""
        password = os.environ.get("QUORATE_PASSWORD")
        host, port = random.choice(self.seeds)
        client: Any = RedisCluster(
            host,
            port,
            password=password,
            socket_timeout=1,
            socket_connect_timeout=1,
            cluster_error_retry_attempts=1,
        )
        self.seeds = list({*self.seeds, *((node.host, node.port) for node in client.get_nodes())})
        return client

    def hold(self, rider: str, trip: str, cents: int) -> int:
        """The trip names the token, so even a caller that crashes and starts again cannot hold twice."""
        tag = f"{{rider:{rider}}}"
        script = ("EVAL", HOLD, 2, f"{tag}:balance", f"{tag}:holds", trip, cents)
        return int(self.send("ONCE", f"{tag}:once:{trip}", TOKEN_LIFE_MS, *script))

    def send(self, *command: str | int) -> int | bytes:
        deadline = time.monotonic() + GIVE_UP_AFTER_SECONDS
        while True:
            try:
                self.client = self.client or self.connect()
                reply: int | bytes = self.client.execute_command(*command)
                return reply
            except (RedisError, RedisClusterException) as error:
                if not worth_retrying(error) or time.monotonic() > deadline:
                    raise
                self.client = None  # Its map may name a primary that is gone.
                time.sleep(0.05)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("address", metavar="HOST:PORT")
    parser.add_argument("--holds", type=int, default=1000, help="how many; Ctrl-C stops early")
    parser.add_argument("--rider", default=uuid.uuid4().hex)
    options = parser.parse_args()
    host, _, port = options.address.rpartition(":")
    fares = Fares(host, int(port))

    stopping = threading.Event()
    signal.signal(signal.SIGINT, lambda *_: stopping.set())
    tag, fare, held = f"{{rider:{options.rider}}}", 250, 0
    balance = int(
        fares.send(
            "ONCE", f"{tag}:once:top-up", TOKEN_LIFE_MS, "INCRBY", f"{tag}:balance", fare * options.holds
        )
    )
    while held < options.holds and not stopping.is_set():
        held += 1
        balance -= fare
        if (left := fares.hold(options.rider, f"trip-{held}", fare)) != balance:
            print(f"Hold {held} left {left} cents, not {balance}.")
            return 1
    print(f"{held} holds, each charged once.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
