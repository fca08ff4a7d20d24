"""A gateway's client publishes to 30 channels with no hash tag, and another listens. One primary is paused for 3 s. The manual says that the loss
of one node costs no message, so each acknowledged message must arrive, or the subscriber must be closed. The control pauses nothing."""

import contextlib
import signal
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


with cluster() as (root, nodes), gw(nodes) as a, gw(nodes, 8991) as b:
    channels = [f"c{i}" for i in range(30)]
    sub = C(a.port, 60)
    sub.send(["SUBSCRIBE", *channels])
    [sub.read() for _ in channels]
    time.sleep(1)
    heard, acked, stop = set(), set(), time.time() + 6

    def listen():
        while True:
            heard.add(sub.read()[2])

    def publish(channel):
        c = C(b.port)
        for i in range(9999):
            if time.time() > stop:
                return
            if isinstance(c("PUBLISH", channel, f"{channel} {i}"), int):
                acked.add(f"{channel} {i}")
            time.sleep(0.02)

    listener, publishers = background(listen), [background(publish, c) for c in channels]
    time.sleep(1)
    p = owner(nodes, "k")[0]
    if not CONTROL:
        signal_all([p], signal.SIGSTOP)
        time.sleep(3)
        signal_all([p], signal.SIGKILL)
    for t in publishers:
        t.join()
    time.sleep(2)
    lost = acked - heard
    end(
        not lost or not listener.is_alive(),
        f"{len(lost)} of {len(acked)} messages lost, on {len({m.split()[0] for m in lost})} channels; the subscriber is open: {listener.is_alive()}",
    )
