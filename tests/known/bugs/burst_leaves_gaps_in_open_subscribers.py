"""No fault. One client publishes a burst to 20 subscribers of a gateway. Each must get every message, or be closed.

Each primary takes a turn as the publisher's. --control gives the channel a hash tag, so that a subscriber has one link and not two.
It also pauses the gateway during the burst, so that this link surely overflows.
"""

import contextlib
import signal
import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner

CHANNEL, SIZE, COUNT = "{a}news" if CONTROL else "news", 100000, 1500
with cluster() as (root, nodes), gw(nodes) as g:
    for key in "a" if CONTROL else "abc":
        publisher = C(owner(nodes, key)[0]["port"])
        subscribers = {C(g.port, 30): [] for _ in range(20)}

        def listen(c, heard):
            with contextlib.suppress(OSError), contextlib.closing(c):
                while heard[-1:] != [COUNT]:
                    heard.append(int(c.read()[-1][:8]))

        threads = [threading.Thread(target=listen, args=each) for each in subscribers.items()]
        for c, thread in zip(subscribers, threads):
            assert c("SUBSCRIBE", CHANNEL)[0] == "subscribe"
            thread.start()
        time.sleep(1.5)
        CONTROL and g.send_signal(signal.SIGSTOP)
        for i in range(COUNT):
            assert isinstance(publisher("PUBLISH", CHANNEL, f"{i:8}" + "x" * SIZE), int)
        g.send_signal(signal.SIGCONT)
        time.sleep(4)
        publisher("PUBLISH", CHANNEL, COUNT)  # Whoever hears this one is still open.
        for thread in threads:
            thread.join()
        still_open = [heard for heard in subscribers.values() if heard[-1:] == [COUNT]]
        missed = [COUNT + 1 - len(heard) for heard in still_open if len(heard) <= COUNT]
        figures = {
            name: sum(
                int(entry.split(":")[1])
                for n in nodes
                for entry in C(n["port"])("INFO", "everything").split()
                if name in entry
            )
            for name in ("evicted_clients", "messages_dropped")
        }
        print(
            f"{20 - len(still_open)} closed, {len(still_open) - len(missed)} whole, {len(missed)} open after missing {missed}; at the nodes: {figures}"
        )
        if missed:
            break
    end(not missed, f"{len(missed)} of 20 subscribers missed messages and stayed open")
