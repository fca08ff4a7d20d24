"""MULTI, ONCE, EXEC is left in doubt as both replicas die, and is repeated. The repeat must not be refused as not having happened. --control: the bare ONCE."""

import signal

from kit import CONTROL, C, cluster, end, owner, signal_all, tool, until

CHARGE = ["ONCE", "{k}token", 600000, "DECRBY", "{k}balance", 250]


def charge(port):
    return C(port, 30).pipeline([CHARGE] if CONTROL else [["MULTI"], CHARGE, ["EXEC"]])[-1]


with cluster(shards=1) as (root, nodes):
    p, rs = owner(nodes, "{k}")
    C(p["port"])("SET", "{k}balance", 1000)
    signal_all(rs, signal.SIGSTOP)
    first = charge(p["port"])
    signal_all(rs, signal.SIGKILL)
    tool("recover", f"127.0.0.1:{p['port']}", "--yes")
    assert until(lambda: C(p["port"])("EXISTS", "{k}none") == 0, 20)
    again = charge(p["port"])
    assert first.startswith("INDOUBT"), first
    end(again.startswith("INDOUBT"), f"first: {first[:7]}; repeat: {again}")
