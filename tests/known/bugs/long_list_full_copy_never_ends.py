"""A full copy must end while writes go on.

A shard holds one list of 300 MB, and takes a steady 30 MB of writes a second to another key. Its primary sends to its replicas at 1 Gbit/s in all (this needs tc).
A replica loses its data and starts again, and gets 25 s. `backlog-memory` is an eighth of the default, so that the list can be small.
--control holds the same elements in 300 lists.
"""

import glob
import multiprocessing
import os
import signal
import subprocess
import time

from kit import CONTROL, C, children, cluster, command_of, end, events, owner, status, until


def write_steadily(port, seconds):
    c, began = C(port, 30), time.time()
    for i in range(100 * seconds):
        c("SET", "other", "x" * 300_000)
        time.sleep(max(0, began + i / 100 - time.time()))


with (
    cluster(shards=1, settings=["maxmemory=2gb", "backlog-memory=32mb"]) as (root, nodes),
    children() as spawn,
):
    primary, _ = owner(nodes, "queue")
    c = C(primary["port"])
    for i in range(300):
        assert c("RPUSH", f"queue{i if CONTROL else ''}", *["j" * 1000] * 1000) > 0
    assert until(lambda: len(status(primary["port"])["shards"][0]["in_sync"]) == 3, 20)
    primary, (replica, _) = owner(nodes, "queue")
    for rule in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1gbit burst 256k cburst 256k quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip sport {primary['port'] + 10000} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *rule.split()], check=True)
    command = command_of(replica)
    os.kill(replica["pid"], signal.SIGINT)
    assert until(lambda: len(status(primary["port"])["shards"][0]["in_sync"]) == 2, 10)
    time.sleep(1)
    for name in glob.glob(replica["dir"] + "/log-*") + glob.glob(replica["dir"] + "/snapshot*"):
        os.remove(name)
    writer = multiprocessing.Process(target=write_steadily, args=(primary["port"], 30), daemon=True)
    writer.start()
    began = time.time()
    node = spawn(command, cwd=root)
    back = until(lambda: len(status(primary["port"])["shards"][0]["in_sync"]) == 3, 25)
    took = time.time() - began
    seen = status(primary["port"])
    assert writer.is_alive() and seen["shards"][0]["primary"] == seen["self"], (
        "the writes stopped, or the primary changed"
    )
    writer.kill()
    notes = [e["text"] for e in events(primary["port"], "note")]
    node.send_signal(signal.SIGINT)
    node.wait(35)
    end(
        back,
        f"The replica was {'in sync' if back else 'still not in sync'} after {took:.0f} s. "
        f"The primary began {sum('sending a full copy' in n for n in notes)} full copies, "
        f"and gave up {sum('further behind than the backlog' in n for n in notes)}",
    )
