"""A shard is handed over to a node that one gateway cannot reach for 1.3 s. Once the path is back, the gateway's
publishers resume before its subscribers have a feed there, and those stay open. --control leaves the cut out."""

import subprocess
import threading
import time

from kit import CONTROL, QUORATE, C, ask, children, cluster, end, owner

GATEWAY = 78  # A group id, by which the firewall knows the gateway's connections.


def nft(text):
    return subprocess.run(["nft", text], check=True)


with cluster() as (root, nodes), children() as spawn:
    nft(
        "add table inet t; add chain inet t o { type filter hook output priority 0; }; add chain inet t i { type filter hook input priority 0; };"
        f"add rule inet t o meta skgid {GATEWAY} tcp dport 9000-9099 ct mark set 1"
    )
    spawn([QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000"], group=GATEWAY)
    time.sleep(3)
    primary, replicas = owner(nodes, "{a}")
    sub, got, closed, sent, stop = C(8990, 60), [], [], {}, threading.Event()
    sub("SUBSCRIBE", "{a}news")

    def listen():
        try:
            while True:
                got.append(int(sub.read()[2]))
        except OSError:
            closed.append(True)

    def publish():
        c, n = C(8990, 60), 0
        while not stop.wait(0.005):
            n += 1
            if isinstance(c("PUBLISH", "{a}news", n), int):
                sent[n] = time.time()

    threading.Thread(target=listen, daemon=True).start()
    publisher = threading.Thread(target=publish)
    publisher.start()
    time.sleep(0.5)
    if not CONTROL:
        nft(f"add rule inet t i ct mark 1 tcp sport {replicas[0]['port']} drop")
    assert ask(replicas[0]["port"], "CLUSTER", "FAILOVER") == "OK"
    time.sleep(1.3)
    nft("flush chain inet t i")
    healed = time.time()
    time.sleep(5)
    stop.set()
    publisher.join()
    time.sleep(1)
    missed = sorted(set(sent) - set(got))
    was_closed = bool(closed)
end(
    len(missed) <= 1 or was_closed,
    f"missed {len(missed)} of {len(sent)}, confirmed {[round(sent[n] - healed, 2) for n in missed[:1] + missed[-1:]]} s after the repair; closed: {was_closed}",
)
