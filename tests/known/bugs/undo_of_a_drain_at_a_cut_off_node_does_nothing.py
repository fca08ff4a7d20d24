"""A node is drained while another is cut off. `drain --undo` at the cut-off node must not call it back in service.
The control asks a node that is not cut off."""

import time

from kit import CONTROL, Fleet, cut, end, heal, shards, status, tool

PORTS = range(9000, 9009)
with Fleet() as f:
    f.create(PORTS)
    (_, drained, _), (good, stale, _), _ = (ports for _, ports in sorted(shards().items()))
    cut([stale], [p for p in PORTS if p != stale])
    assert tool("drain", f"127.0.0.1:{good}", "--node", f"127.0.0.1:{drained}")[0] == 0
    time.sleep(3)
    code, text = tool(
        "drain",
        f"127.0.0.1:{good if CONTROL else stale}",
        "--node",
        f"127.0.0.1:{drained}",
        "--undo",
        "--timeout",
        4,
    )
    heal()
    time.sleep(4)
    node = next(n for n in status(good)["nodes"] if n["address"].endswith(str(drained)))
    end(code != 0 or not node["draining"], f"exit {code}: {text} Draining after the heal: {node['draining']}")
