"""Recovering a lost roll keeps every write that the surviving in-sync replicas hold, also of ranges that had just moved.

Three shards begin to shrink to two, and every node is killed after a few ranges have moved. The three primaries, which are the
voters, never return. The six replicas start with whole folders, and the operator runs `quorate recover`. The control has no resharding.
"""

import binascii
import json
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, children, cluster, command_of, end, signal_all, status, tool, until

KEYS = {}
for i in range(200000):  # One key in every sixteenth slot.
    if (slot := binascii.crc_hqx(b"k%d" % i, 0) % 16384) % 16 == 0:
        KEYS.setdefault(slot, f"k{i}")

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    first = nodes[0]["port"]
    assert all(ask(first, "SET", key, "v") == "OK" for key in KEYS.values())
    time.sleep(7)
    environment = dict(
        e.split("=", 1) for e in Path(f"/proc/{nodes[0]['pid']}/environ").read_text().split("\0") if e
    )
    seats = status(first)["roll"]["seats"]
    survivors = {n["port"]: command_of(n) for n in nodes if n["id"] not in seats}
    if not CONTROL:
        C(first)("QUORATE", "RESHARD", json.dumps({"shards": 2, "confirm": True}))
        assert until(lambda: status(first)["shards"][2]["slot_count"] < 4000, 10)
    signal_all(nodes, signal.SIGKILL)
    time.sleep(0.5)
    for command in survivors.values():
        spawn(command, env=environment)
    time.sleep(5)
    port = min(survivors)
    print(tool("recover", f"127.0.0.1:{port}", input="yes\n")[1])
    assert until(lambda: (s := status(port))["state"] != "down" and s["reshard"] is None, 30)
    missing = sorted(slot for slot, key in KEYS.items() if ask(port, "GET", key) != "v")
    backups = len(list(root.glob("cluster/*/overruled-*")))
end(
    not missing,
    f"{len(missing)} of {len(KEYS)} keys, written 7 s before the fault, are missing"
    + (f", in slots {missing[0]} to {missing[-1]}; {backups} backups were set aside" if missing else ""),
)
