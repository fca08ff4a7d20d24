"""Through a gateway, clients run each new script with EVAL, and then with EVALSHA on other keys, while slots move.

None may get NOSCRIPT. It is a race. With --control no slots move.
"""

import hashlib
import itertools
import random
import threading
import time

from kit import CONTROL, C, Fleet, end, gw, tool

PORTS, errors, numbers, until = list(range(9000, 9012)), [], itertools.count(), time.time() + 25


def work():
    client = C(8990, 60)
    # A shard evicts no script below 4,096.
    while (number := next(numbers)) < 3500 and time.time() < until and not errors:
        body = f"return 1 -- {number}"
        assert client("EVAL", body, 1, f"k{random.randrange(10**6)}") == 1
        sha = hashlib.sha1(body.encode()).hexdigest()
        errors.extend(r for r in client.pipeline([("EVALSHA", sha, 1, f"k{i}") for i in range(12)]) if r != 1)
        time.sleep(0.03)


with Fleet() as fleet:
    fleet.create(PORTS[:9])
    fleet.start(PORTS[9:])
    with gw([{"port": p} for p in PORTS]):
        threads = [threading.Thread(target=work) for _ in range(6)]
        for thread in threads:
            thread.start()
        for count in itertools.cycle([4, 3, 2, 3]):
            if not any(thread.is_alive() for thread in threads):
                break
            if CONTROL:
                time.sleep(0.5)
            else:
                assert tool("reshard", "127.0.0.1:9000", "--shards", count, "--yes")[0] == 0
        end(not errors, f"{len(errors)} errors: {set(errors)}")
