"""Each of three zones has one machine of three copies and a spare. One machine dies, and one of three nodes replaces it.
As "Replace a machine" says, the short shards take the new nodes and `quorate wait` returns. The control has racks and no zones."""

import time

import kit
from kit import CONTROL, end, tool
from votes_kit import Zoned, at

P, NEW = list(range(9000, 9012)), [9012, 9015, 9018]
with Zoned(zones=not CONTROL, host=lambda p: "new" if p in NEW else f"h{p % 3}") as f:
    f.create(P, "--replicas", 2, "--shards", 3)
    time.sleep(2)
    f.kill(P[::3])
    time.sleep(3)
    f.start(NEW)
    time.sleep(1)
    code, text = tool("wait", at(NEW[0]), "--timeout", 35)
    print(text, tool("status", at(9001))[1], sep="\n")
    short = sum(len(ports) < 3 for ports in kit.shards(9001).values())
end(
    code == 0 and not short,
    f"wait exited with {code}; {short} of 3 shards lack a copy beside the new machine",
)
