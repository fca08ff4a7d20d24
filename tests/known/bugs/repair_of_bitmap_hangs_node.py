"""A deposed primary with unconfirmed writes to a large bitmap must return promptly, and answer meanwhile.

A bitmap has one bit for each of 800 million ids (100 MB). The primary is cut off just as it runs a pipeline of 2,000
SETBITs, a replica takes over, and the cut ends. The old primary must never go 5 s without answering PING, and the
shard must have three copies within 30 s. It needs nft and ss. With --control the same bitmap gets bits of low ids.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, ask, cluster, end, owner, until

IDS = 800_000_000

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    primary, replicas = owner(nodes, "riders")
    old = primary["port"]
    c = C(old)
    assert c("SETBIT", "riders", IDS, 1) == 0
    time.sleep(2)
    sockets = subprocess.run(["ss", "-tnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    own = {line.split()[3].rsplit(":", 1)[1] for line in sockets if f"pid={primary['pid']}," in line}
    ports = ",".join(own - {str(old)} | {str(old + 10000)})
    rules = "table inet cut { chain in { type filter hook input priority 0; th sport {%s} drop; th dport {%s} drop; }\n}"
    subprocess.run(["nft", "-f", "-"], input=rules % (ports, ports), text=True, check=True)
    c.send(*(("SETBIT", "riders", i if CONTROL else IDS - i, 1) for i in range(1, 2001)))
    assert until(lambda: owner(replicas + nodes, "riders")[0]["port"] != old, 10)
    new = owner(replicas + nodes, "riders")[0]["port"]
    assert until(lambda: ask(new, "SET", "other", 1) == "OK", 5)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    healed = answered = time.time()
    silence, whole = 0, None
    while time.time() < healed + 90 and (whole is None or time.time() < healed + 8):
        with contextlib.suppress(OSError):
            C(old, 1)("PING")
            silence, answered = max(silence, time.time() - answered), time.time()
            if whole is None and len(owner(replicas + nodes, "riders")[1]) == 2:
                whole = round(time.time() - healed, 1)
        time.sleep(0.05)
    silence = max(silence, time.time() - answered)
    if silence > 5:
        os.kill(primary["pid"], signal.SIGKILL)
    end(
        silence < 5 and whole is not None and whole < 30,
        f"The old primary's longest silence: {silence:.1f} s. Seconds until the shard had three copies (None is over 90): {whole}",
    )
