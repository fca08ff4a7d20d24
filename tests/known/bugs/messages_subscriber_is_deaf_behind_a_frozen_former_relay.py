"""A client subscribes to a shard channel while its gateway goes round a blocked path. The path opens again. Later the node that had relayed freezes.
Right outcome: the subscriber hears the healthy primary's messages, or is closed, within 25 s. In the control it subscribes after the path has opened."""

import os
import re
import signal
import subprocess
import time

from kit import CONTROL, QUORATE, C, Error, ask, cluster, end, owner, until

GROUP = 54321  # Marks the gateway's packets.
with cluster(shards=3, settings=["maxmemory=200mb"]) as (root, nodes):
    log = root / "gateway.log"
    g = subprocess.Popen(
        [
            QUORATE,
            "gateway",
            "--port",
            "8990",
            "--join",
            ",".join(f"127.0.0.1:{n['port']}" for n in nodes[:3]),
        ],
        stdout=subprocess.DEVNULL,
        stderr=log.open("w"),
        group=GROUP,
    )
    relay = None
    try:
        assert until(lambda: ask(8990, "SET", "news", 1) == "OK", 10)
        primary, _ = owner(nodes, "news")
        rules = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {primary['port']} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        assert C(8990, 40)("SET", "news", 2) == "OK" and until(lambda: "goes through" in log.read_text(), 10)
        subscriber = C(8990)
        if not CONTROL:
            assert subscriber("SSUBSCRIBE", "news")[0] == "ssubscribe"
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        assert until(lambda: "has ended" in log.read_text(), 20)
        if CONTROL:
            assert subscriber("SSUBSCRIBE", "news")[0] == "ssubscribe"
        time.sleep(3)
        publisher = C(8990)
        assert publisher("SPUBLISH", "news", "before") == 1 and subscriber.read()[2] == "before"
        port = int(re.findall(r"goes through the node at [\d.]+:(\d+)", log.read_text())[-1])
        relay = next(n for n in nodes if n["port"] == port)
        os.kill(relay["pid"], signal.SIGSTOP)
        confirmed = 0
        while confirmed < 25 and not subscriber.ready(1):
            assert not isinstance(publisher("SPUBLISH", "news", confirmed), Error)
            confirmed += 1
        deaf = confirmed == 25 and subscriber("PING")[0] == "pong"
    finally:
        g.kill()
        if relay:
            os.kill(relay["pid"], signal.SIGKILL)
    end(
        not deaf,
        f"after {confirmed} confirmed messages, a second apart, the subscriber "
        + ("has heard none and answers PING" if deaf else "has heard one or is closed"),
    )
