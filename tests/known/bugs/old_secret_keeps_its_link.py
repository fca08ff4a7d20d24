"""A node is to be shut out by a new cluster secret. Its client port and its probes are blocked, so that it is FAIL and `reload` passes it over, while its
open links stay. After `reload` has succeeded, no new write or message may reach that node. The control breaks those links, and lets it dial again. It needs nft."""

import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, cluster, end, owner, status, tool, until


def firewall(*rules):
    """Replaces the rules of this script's own network."""
    text = (
        "flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


with tempfile.TemporaryDirectory() as d:
    Path(d, "secret").write_text("a" * 64)
    with cluster(settings=[f"cluster-secret-file={d}/secret"]) as (root, nodes):
        p, (x, y) = owner(nodes, "k")
        seed = f"127.0.0.1:{p['port']}"
        bus = x["port"] + 10000
        sub = C(x["port"])
        sub("PSUBSCRIBE", "*")
        time.sleep(1)
        for i in range(20):
            ask(p["port"], "PUBLISH", f"c{i}", "before")
        time.sleep(1)
        while sub.ready(0.1):
            sub.read()
        away = (
            f"tcp dport {x['port']} tcp flags syn reject with tcp reset",
            f"udp sport {bus} drop",
            f"udp dport {bus} drop",
        )
        firewall(*away)
        print("FAIL:", until(lambda: any(n["failed"] for n in status(p["port"])["nodes"]), 10))
        Path(d, "secret").write_text("b" * 64)
        code, said = tool("reload", seed)
        print(code, said)
        if CONTROL:
            links = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
            ends = {entry.split()[3].rsplit(":", 1)[1] for entry in links if f"pid={x['pid']}," in entry} - {
                str(x["port"])
            }
            firewall(
                *away,
                *(f"tcp {way} {{{','.join(ends)}}} reject with tcp reset" for way in ("sport", "dport")),
            )
        time.sleep(3)
        ask(p["port"], "SET", "k", "card-4242")
        for i in range(20):
            ask(p["port"], "PUBLISH", f"c{i}", "after")
        time.sleep(2)
        heard = 0
        while sub.ready(0.1):
            heard += sub.read()[3] == "after"
        has = any(b"card-4242" in f.read_bytes() for f in Path(x["dir"]).glob("log-*"))
        end(
            code != 0 or not (has or heard),
            f"reload exits {code}; the shut-out node got the new write: {has}, and {heard} of 20 new messages",
        )
