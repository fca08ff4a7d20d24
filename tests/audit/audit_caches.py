"""A client that tracks a key is told when the key changes, is told to drop everything, or is closed."""

import contextlib
import itertools
import time
from collections import namedtuple

from audit_wire import Failure, Link

PATIENCE = 60  # longer than any fault lasts

# `ending` is "key", "all" or "closed", or None if the client was left with its old value.
Cached = namedtuple("Cached", "address key read written ending")


class Caches:
    def __init__(self):
        self.record, self.numbers = [], itertools.count()

    def cache_and_change(self, writer, tag, rng):
        """Reads a key where the writer last wrote, rests so that a fault may come between, and changes the key."""
        key = f"{{{tag}}}cached{next(self.numbers)}"
        if writer.send([("SET", key, "old", "EX", 600)]) != ["OK"]:
            return
        address, script = writer.address, "return redis.call('GET', KEYS[1])"
        with contextlib.suppress(OSError), contextlib.closing(Link(address, 30, protocol=3)) as link:
            read = rng.choice([("GET", key), ("EVAL_RO", script, 1, key)])
            if link.send([("CLIENT", "TRACKING", "ON"), read]) != ["OK", "old"]:
                return
            since = time.monotonic()
            time.sleep(rng.choice([0, 0.1, 1]))
            for _ in range(30):
                if (replies := writer.send([("DEL", key)])) and not isinstance(replies[0], Failure):
                    written = time.monotonic()
                    self.record.append(Cached(address, key, since, written, self._ending(link, key)))
                    return

    def _ending(self, link, key):
        link.socket.settimeout(PATIENCE)
        try:
            while (keys := link.read()[1]) and key not in keys:
                pass
        except TimeoutError:
            return None
        except OSError:
            return "closed"
        return "key" if keys else "all"


def check_caches(record):
    return (f"cache: no word came of the change: {cached}" for cached in record if not cached.ending)
