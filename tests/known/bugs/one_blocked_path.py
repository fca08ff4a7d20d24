"""The path from one gateway to one primary is blocked for 40 s, and every other path is open. The gateway's clients must be served again within that time.
The control blocks the path to a replica. It needs nft."""

import subprocess
import time

from kit import CONTROL, QUORATE, C, ask, children, cluster, end, owner, tool, until


def firewall(*rules):
    """Replaces the rules of this script's own network."""
    text = (
        "flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


with cluster() as (root, nodes), children() as spawn:
    spawn(
        [QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000,127.0.0.1:9001,127.0.0.1:9002"],
        group=4242,
    )
    time.sleep(1)
    p, replicas = owner(nodes, "k")
    c = C(8990, 60)
    c("SET", "k", "v")
    seen = set()
    firewall(f"meta skgid 4242 tcp dport {(replicas[0] if CONTROL else p)['port']} drop")
    began = time.time()
    back = until(lambda: (r := c("GET", "k")) == "v" or seen.add(r[:60]), 40)
    end(
        back,
        f"served: {back}, after {time.time() - began:.0f} s of {seen}; directly {ask(9000, 'GET', 'k')!r}; status exits {tool('status', '--strict', '127.0.0.1:9000')[0]}",
    )
