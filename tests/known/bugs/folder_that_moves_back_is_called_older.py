"""All nodes are killed, their folders are renamed, and they run there. They then get SIGTERM, and the folders get their first names back.
Nothing is copied or rolled back. Right: no node calls its folder older, and the cluster serves by itself.
In the control the folders keep their second names."""

import signal
import time

from kit import CONTROL, Fleet, end, reply, tool, until

NODES = [9000, 9001, 9002]


def write(value):
    assert until(lambda: reply(9000, "SET", "key", value) == "OK", 60)
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0
    time.sleep(2)


with Fleet(flags=["--restart-wait=3s"]) as fleet:
    first = fleet.root
    fleet.create(NODES)
    write("old")
    fleet.kill(NODES)
    fleet.root = first.rename(f"{first}-moved")
    fleet.start(NODES)
    write("new")
    fleet.kill(NODES, signal.SIGTERM)
    if not CONTROL:
        fleet.root = fleet.root.rename(first)
    fleet.start(NODES)
    served = until(lambda: reply(9000, "GET", "key") == "new", 15)
    got = reply(9000, "GET", "key")
    older = [p for p in NODES if "this folder is older" in (fleet.root / f"{p}.log").read_text()]
    assert served or older, got
end(not older, f"the nodes {older} call their folders older, and GET gives {got!r}")
