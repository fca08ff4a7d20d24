"""A gateway is cut off for 2 s, and a shard is handed over meanwhile. No node fails.
Its subscriber misses the messages from before the hand-over, and stays open. --control leaves the hand-over out."""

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
    sub, got, closed = C(8990, 60), [], []
    sub("SUBSCRIBE", "{a}news")

    def listen():
        try:
            while True:
                got.append(int(sub.read()[2]))
        except OSError:
            closed.append(True)

    def publish(port, numbers):
        for n in numbers:
            assert isinstance(ask(port, "PUBLISH", "{a}news", n), int)

    threading.Thread(target=listen, daemon=True).start()
    publish(primary["port"], range(10))
    time.sleep(0.3)
    nft("add rule inet t i ct mark 1 drop")
    publish(primary["port"], range(10, 20))
    time.sleep(1)
    if not CONTROL:
        assert ask(replicas[0]["port"], "CLUSTER", "FAILOVER") == "OK"
    time.sleep(1.2)
    nft("flush chain inet t i")
    time.sleep(5)
    publish(owner(nodes, "{a}")[0]["port"], range(20, 30))
    time.sleep(2)
    missed = sorted(set(range(30)) - set(got))
    was_closed = bool(closed)
end(not missed or was_closed, f"missed {missed}, closed: {was_closed}")
