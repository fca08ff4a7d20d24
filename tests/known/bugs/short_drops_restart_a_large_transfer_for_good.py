"""The path from a gateway to its shard carries 100 Mbit/s, and drops everything for 0.5 s in every 3 s. A client sets a value of 50 MB,
which needs 4 s of that path. --control leaves the drops out. --read gets such a value instead."""

import contextlib
import subprocess
import sys
import threading
import time
import urllib.request

from kit import CONTROL, QUORATE, C, ask, children, cluster, end

READ = "--read" in sys.argv
GATEWAY = 78  # A group id, by which the firewall knows the gateway's connections.


def nft(text):
    return subprocess.run(["nft", text], check=True)


def tc(text):
    return subprocess.run(["tc", *text.split()], check=True)


with cluster(shards=1) as (root, nodes), children() as spawn:
    nft(
        "add table inet t; add chain inet t o { type filter hook output priority 0; }; add chain inet t i { type filter hook input priority 0; };"
        f"add rule inet t o meta skgid {GATEWAY} tcp dport 9000-9099 ct mark set 1; add rule inet t o ct mark 1 meta priority set 1:1"
    )
    tc("qdisc add dev lo root handle 1: htb")
    tc("class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 66000 burst 200k")
    spawn([QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000"], group=GATEWAY)
    time.sleep(1)
    c, stop = C(8990, 40), threading.Event()
    assert c("SET", "a", 1) == "OK"
    if READ:
        assert ask(nodes[0]["port"], "SET", "large", b"OK" * 25_000_000) == "OK"

    def flap():
        while not CONTROL and not stop.wait(2.5):
            nft("add rule inet t i ct mark 1 drop")
            time.sleep(0.5)
            nft("flush chain inet t i")

    threading.Thread(target=flap, daemon=True).start()
    began, reply = time.time(), "no reply"
    with contextlib.suppress(TimeoutError):
        reply = c("GET", "large")[:2] if READ else c("SET", "a", b"x" * 50_000_000)
    took = time.time() - began
    stop.set()
    lost = [
        entry.split()[1]
        for entry in urllib.request.urlopen("http://127.0.0.1:8990/metrics").read().decode().splitlines()
        if entry.startswith("quorate_gateway_links_lost")
    ]
end(reply == "OK", f"{reply} after {took:.1f} s; links lost: {lost[0]}")
