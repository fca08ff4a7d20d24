"""A script's reply must be well-formed RESP, and must not disturb a gateway's other clients.

A RESP3 client runs one script that returns a verbatim string whose format has an accented letter. Meanwhile another
RESP3 client of the same gateway increments a counter. The first must get a whole reply or an error within 5 s, and the
second must get no error and no wait of 2 s. With --control the format is "txt".
"""

import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw

FORMAT = b"txt" if CONTROL else "clé".encode()
SCRIPT = "return {verbatim_string = {format = ARGV[1], string = 'hello'}}"

with cluster(shards=1) as (root, nodes), gw(nodes) as gateway:
    sender, other = C(gateway.port, 60), C(gateway.port, 60)
    sender("HELLO", 3), other("HELLO", 3)
    assert other("INCR", "counter") == 1
    errors, waits, done = [], [0], threading.Event()

    def count():
        while not done.is_set():
            began = time.time()
            if isinstance(reply := other("INCR", "counter"), Error):
                errors.append(reply)
            waits.append(time.time() - began)
            time.sleep(0.01)

    thread = threading.Thread(target=count, daemon=True)
    thread.start()
    began = time.time()
    reply = sender("EVAL", SCRIPT, 1, "report", FORMAT)
    took = time.time() - began
    time.sleep(1)
    done.set()
    thread.join(60)
    end(
        took < 5 and not errors and max(waits) < 2,
        f"The script's reply, after {took:.1f} s: {reply!r}. The other client: {len(errors)} errors {errors[:1]}, longest wait {max(waits):.1f} s",
    )
