"""Three shards on three machines, as the manual deploys them. The cluster stops cleanly, and one machine's disk is lost. Each shard has two intact
copies, so each must serve again with no operator. The control loses no disk."""

import shutil

from kit import CONTROL, Error, ask, children, cluster, command_of, end, tool, until


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


with cluster() as (root, nodes), children() as spawn:
    argv = [command_of(n) for n in nodes]
    for k in "abc":
        ask(9000, "SET", k, "v")
    tool("down", "--dir", root / "cluster")
    for n in nodes:
        if n["rack"] == "rack-3" and not CONTROL:
            shutil.rmtree(n["dir"])
    for a in argv:
        spawn(a)
    back = until(lambda: [reply(9000, "GET", k) for k in "abc"] == ["v"] * 3, 30)
    print(tool("status", "127.0.0.1:9000")[1].split("\n")[-1])
    end(back, f"served within 30 s: {back}; GET gives {[reply(9000, 'GET', k)[:50] for k in 'abc']}")
