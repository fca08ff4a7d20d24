"""A node that returns after `quorate recover` sets aside every acknowledged write, also those of a range that was on its way in.

Four shards with no replicas shrink to three. The target of a move is lost just after the source has given the range up. The
operator recovers that shard empty, and its machine then returns. Its `overruled-` backup is restored, as docs/operations.md
says. The control loses the same node after the resharding has ended.
"""

import binascii
import json
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, children, cluster, command_of, end, signal_all, status, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

KEYS = {}
for i in range(200000):  # One key in every sixteenth slot.
    if (slot := binascii.crc_hqx(b"k%d" % i, 0) % 16384) % 16 == 0:
        KEYS.setdefault(slot, f"k{i}")


def caught(target, source):
    """Freezes the target, and leaves it so if the source has dropped a range that the target has not added."""
    time.sleep(0.002)
    signal_all([target], signal.SIGSTOP)
    time.sleep(0.02)
    shown = status(source["port"])["shards"]
    move = shown[3]["move"] if len(shown) > 3 else None
    if (
        move
        and move["dropped"]
        and move["to"] == 0
        and not any(a <= move["slots"][0][0] <= b for a, b in shown[0]["slots"])
    ):
        return True
    signal_all([target], signal.SIGCONT)
    return False


def run(root, nodes, spawn):
    by = {n["id"]: n for n in nodes}
    target, other, _, source = (by[s["primary"]] for s in status(nodes[0]["port"])["shards"])
    port, again = other["port"], command_of(target)
    spare = [w.replace(str(target["port"]), "9010") if "," not in w else w for w in again]
    environment = dict(
        e.split("=", 1) for e in Path(f"/proc/{target['pid']}/environ").read_text().split("\0") if e
    )
    spawn(spare, env=environment)
    assert until(lambda: len(status(port)["nodes"]) == 5, 10)
    assert all(ask(port, "SET", key, "v") == "OK" for key in KEYS.values())
    C(port)("QUORATE", "RESHARD", json.dumps({"shards": 3, "confirm": True}))
    if CONTROL:
        assert until(lambda: status(port)["reshard"] is None, 30)
    elif not any(caught(target, source) for _ in range(30)):
        return None
    signal_all([target], signal.SIGKILL)
    assert until(lambda: status(port)["shards"][0]["state"] == "down", 10)
    time.sleep(2)
    code, text = tool("recover", f"127.0.0.1:{port}", "--shard", 0, input="yes\n")
    print(text)
    assert until(lambda: (s := status(port))["state"] == "ok" and s["reshard"] is None, 30)
    spawn(again, env=environment)
    folder = Path(target["dir"])
    assert until(lambda: list(folder.glob("overruled-*/manifest*")), 15)
    time.sleep(1)
    code, text = tool(
        "restore", f"127.0.0.1:{port}", next(folder.glob("overruled-*")), "--replace", input="yes\n"
    )
    assert code == 0, text
    return sorted(slot for slot, key in KEYS.items() if ask(port, "GET", key) != "v")


for _ in range(15):
    with cluster(shards=4, replicas=0, settings=SETTINGS) as (root, nodes), children() as spawn:
        if (missing := run(root, nodes, spawn)) is not None:
            break
end(
    len(missing) == 0,
    f"{len(missing)} of {len(KEYS)} acknowledged keys are missing"
    + (f", in slots {missing[0]} to {missing[-1]}" if missing else ""),
)
