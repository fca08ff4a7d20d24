"""With two of three voters alive and their folders intact, a running cluster serves again after a restart of one of them.

One shard on three nodes. A replica's machine is lost, and the shard goes on with two copies. Ten seconds later the primary's
process is killed and started again at once. The control loses no replica.
"""

import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, ask, children, cluster, command_of, end, owner, signal_all, status, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

with cluster(shards=1, settings=SETTINGS) as (root, nodes), children() as spawn:
    primary, (lost, replica) = owner(nodes, "k")
    if not CONTROL:
        signal_all([lost], signal.SIGKILL)
    time.sleep(10)
    assert ask(primary["port"], "SET", "k", "v") == "OK"
    again = command_of(primary)
    environment = dict(
        e.split("=", 1) for e in Path(f"/proc/{primary['pid']}/environ").read_text().split("\0") if e
    )
    signal_all([primary], signal.SIGKILL)
    time.sleep(0.2)
    spawn(again, env=environment)
    back = until(lambda: ask(replica["port"], "GET", "k") == "v", 30)
    shown = status(replica["port"])
    reply = ask(replica["port"], "GET", "k")
end(
    back,
    f"GET gives {reply!r}; " + "; ".join(p["text"] for p in shown["problems"] if p["severity"] == "critical"),
)
