"""No fault. A client pipelines 100 messages of 4 MB at one node, and a subscriber reads as fast as it can at another. Each must arrive, or the subscriber must be closed.
The control waits for each to arrive before it sends the next."""

import contextlib
import time

from kit import CONTROL, C, cluster, end, owner, until


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


def info(c, field):
    return next(
        (entry.split(":", 1)[1] for entry in c("INFO").split() if entry.startswith(field + ":")), None
    )


with cluster(settings=["subscriber-backlog=512mb"]) as (root, nodes):
    p, q = owner(nodes, "a")[1][0], owner(nodes, "b")[1][0]
    sub, c, heard = C(q["port"], 60), C(p["port"], 60), []
    sub("SUBSCRIBE", "trips")
    time.sleep(1)

    def listen():
        while True:
            heard.append(len(sub.read()[2]))

    listener = background(listen)
    message = ["PUBLISH", "trips", b"x" * 4_000_000]
    if CONTROL:
        for i in range(100):
            c(*message)
            until(lambda: len(heard) > i, 2)
    else:
        c.pipeline([message] * 100)
    until(lambda: len(heard) == 100, 5)
    end(
        len(heard) == 100 or not listener.is_alive(),
        f"{len(heard)} of 100 arrived; the subscriber is open: {listener.is_alive()}; dropped {sum(int(info(C(n['port']), 'pubsub_messages_dropped')) for n in nodes)}",
    )
