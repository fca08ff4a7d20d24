"""One client publishes rising numbers through a gateway, one at a time, to channels with a hash tag and without. A subscriber listens at another gateway.
Each primary in turn is paused for 0.4 to 0.8 s, up to 40 times. No message may arrive after a later one. The control pauses nothing."""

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
    channels = [*(f"{{k}}{i}" for i in range(4)), *(f"c{i}" for i in range(8))]
    late, done = [], False

    def listen(channel):
        sub = C(a.port, 99)
        sub("SUBSCRIBE", channel)
        last = -1
        while True:
            n = int(sub.read()[2])
            if n <= last:
                late.append((channel, n, last))
            last = max(last, n)

    def publish(channel):
        c, n = C(b.port, 99), 0
        while not done:
            c("PUBLISH", channel, n := n + 1)

    for channel in channels:
        background(listen, channel)
    time.sleep(1)
    for channel in channels:
        background(publish, channel)
    for pauses in range(1, 41):
        p = owner(nodes, "abc"[pauses % 3])[0]
        if not CONTROL:
            signal_all([p], signal.SIGSTOP)
            time.sleep(0.4 + pauses % 5 * 0.1)
            signal_all([p], signal.SIGCONT)
        time.sleep(0.3 if CONTROL else 1.3)
        if late:
            break
    done = True
    end(
        not late,
        f"after {pauses} pauses, {len(late)} messages came late (channel, number, highest before): {late[:4]}",
    )
