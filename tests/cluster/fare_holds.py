"""A checked load of fare holds, for a pair of clusters."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Error, wait_until

HOLD = """
redis.call('HSET', KEYS[2], ARGV[1], 1)
redis.call('RPUSH', KEYS[3], ARGV[1])
return redis.call('INCR', KEYS[1])
"""
READ = """
return {redis.call('GET', KEYS[1]) or '0', redis.call('HLEN', KEYS[2]), redis.call('LRANGE', KEYS[3], 0, -1)}
"""
RIDERS = 24
CLIENTS = 4


def keys_of(rider):
    return [f"{{rider:{rider}}}:{name}" for name in ("debits", "holds", "outbox")]


class FareHolds:
    """Each gateway has clients that keep writing, and ask WAITSTANDBY about their holds."""

    def __init__(self, *gateways):
        self.gateways = gateways
        self.acknowledged, self.confirmed = [], []
        self.stopping = threading.Event()

    def __enter__(self):
        self.pool = ThreadPoolExecutor(CLIENTS * len(self.gateways))
        self.clients = [self.pool.submit(self.run, each, n) for each in self.gateways for n in range(CLIENTS)]
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.pool.shutdown()
        for client in self.clients:
            client.result()

    def run(self, gateway, client):
        unconfirmed, number = [], 0
        with gateway.connect(timeout=120) as connection:
            while not self.stopping.is_set():
                number += 1
                rider, trip = number * 7 % RIDERS, f"{gateway.port}-{client}-{number}"
                if isinstance(connection.call("EVAL", HOLD, 3, *keys_of(rider), trip), Error):
                    self.stopping.wait(0.01)
                    continue
                self.acknowledged.append((rider, trip))
                unconfirmed.append((rider, trip))
                if number % (client + 1) == 0 and connection.call("WAITSTANDBY", 200) == 1:
                    self.confirmed += unconfirmed
                    unconfirmed = []

    def wait_for_more(self):
        wanted = len(self.confirmed) + 4 * RIDERS
        wait_until(lambda: len(self.confirmed) >= wanted, "confirmed holds")

    def check(self, gateway, wanted):
        """No hold there is partial or repeated, and none of those is missing."""
        wanted, found = set(wanted), set()
        with gateway.connect() as connection:
            assert connection.call("STALEREADS") == "OK"
            for rider in range(RIDERS):
                read = ("EVAL_RO", READ, 3, *keys_of(rider))
                debits, holds, outbox = wait_until(lambda read=read: connection.call(*read), "a rider")
                assert int(debits) == holds == len(outbox) == len(set(outbox))
                found |= {(rider, trip) for trip in outbox}
        assert not wanted - found
