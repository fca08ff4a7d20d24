"""While the voters have no majority, a shard's replicas pause for 5 s, and its primary stays. A gateway's SSUBSCRIBE client
then misses messages that a direct client publishes at that primary, and stays open. --control pauses them for 1 s."""

import signal
import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

with cluster(shards=5) as (root, nodes), gw(nodes[::-1]) as g:
    time.sleep(2)
    primary, replicas = owner(nodes, "ch")
    others = [n for n in nodes if n != primary and n not in replicas]
    sub, got, other, sent, stop = C(g.port, 60), [], [], [], threading.Event()
    sub("SSUBSCRIBE", "ch")

    def listen():
        try:
            while True:
                m = sub.read()
                got.append(int(m[2])) if m[0] == "smessage" else other.append(m)
        except OSError:
            other.append("closed")

    def publish():
        c, n = C(primary["port"], 60), 0
        while not stop.wait(0.002):
            n += 1
            if isinstance(c("SPUBLISH", "ch", n), int):
                sent.append(n)

    threading.Thread(target=listen, daemon=True).start()
    publisher = threading.Thread(target=publish)
    publisher.start()
    time.sleep(0.5)
    signal_all(others[:9], signal.SIGKILL)
    time.sleep(1)
    signal_all(replicas, signal.SIGSTOP)
    time.sleep(1 if CONTROL else 5)
    signal_all(replicas, signal.SIGCONT)
    time.sleep(2)
    stop.set()
    publisher.join()
    time.sleep(1)
    missed, told, same = (
        sorted(set(sent) - set(got)),
        list(other),
        owner([primary, *nodes], "ch")[0] == primary,
    )
end(
    not missed or told,
    f"missed {len(missed)} of {len(sent)} confirmed; the subscriber was told {told}; same primary: {same}",
)
