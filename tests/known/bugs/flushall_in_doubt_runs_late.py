"""The gateway's link to a primary drops data for --doubt-time (DOUBT, 3 s here). FLUSHALL gets INDOUBT. The same client then writes a key in a
transaction under WATCH, which is acknowledged. --control has DEL in place of FLUSHALL. --reverse has a large SET in doubt, and then FLUSHALL."""

import os
import subprocess
import sys
import time

from kit import CONTROL, C, cluster, end, gw, owner, until

REVERSE = "--reverse" in sys.argv
big = b"o" * 1_100_000
with (
    cluster(shards=1) as (root, nodes),
    gw(
        nodes, 8990, "--doubt-time", os.environ.get("DOUBT", "3"), "--hold-time", os.environ.get("HOLD", "3")
    ) as gateway,
):
    primary, _ = owner(nodes, "k")
    c = C(gateway.port, 90)
    for _ in range(5):
        assert c("SET", "k", big if REVERSE else "w") == "OK"
    links = subprocess.run(
        ["ss", "-Htnp", "dst", f"127.0.0.1:{primary['port']}"], capture_output=True, text=True
    ).stdout
    ports = ", ".join(
        line.split()[3].rsplit(":", 1)[1] for line in links.splitlines() if f"pid={gateway.pid}," in line
    )

    def nft(rules):
        return subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    nft(
        f"table inet t {{ chain c {{ type filter hook input priority 0; tcp dport {primary['port']} tcp sport {{ {ports} }} drop; "
        f"tcp dport {primary['port']} tcp flags syn drop; }}; }}"
    )
    first = c("SET", "k", big) if REVERSE else c("DEL", "k") if CONTROL else c("FLUSHALL")
    assert first.startswith("INDOUBT"), first
    nft("delete table inet t")
    second = (
        [("DEL", "k") if CONTROL else ("FLUSHALL",)]
        if REVERSE
        else [("WATCH", "k"), ("MULTI",), ("SET", "k", "new"), ("EXEC",)]
    )
    assert until(lambda: c.pipeline(second)[-1] in ("OK", ["OK"], 1), 20)
    began = time.time()
    want = None if REVERSE else "new"
    changed = until(lambda: c("GET", "k") != want, 40 if "DOUBT" in os.environ else 10)
    end(
        not changed,
        f"INDOUBT, then OK. {time.time() - began:.1f} s later, GET gives {str(c('GET', 'k'))[:8]}",
    )
