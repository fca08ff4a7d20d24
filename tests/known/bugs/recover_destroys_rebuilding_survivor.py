"""`quorate recover` brings a shard back empty, and the only folder that still has its data is then deleted with no backup.

A shard of two copies takes 1,000 writes. Its replica is stopped, misses 500 MB of other writes, and starts again. During its full
copy the primary loses its disk. The replica's folder still has the 1,000 keys, since old files stay until a full copy is whole.
With --control the replica is restarted once more before the recovery, so that it reads those files.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, signal_all, status, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"], replicas=1) as (root, nodes),
    children() as spawn,
):
    primary, (replica,) = owner(nodes, "{a}")
    other = next(n for n in nodes if n not in (primary, replica))
    at = f"127.0.0.1:{other['port']}"
    c = C(primary["port"])
    assert c.pipeline([("SET", f"{{a}}{i}", i) for i in range(1000)]) == ["OK"] * 1000
    as_primary, as_replica = command_of(primary), command_of(replica)
    signal_all([replica], signal.SIGTERM)
    time.sleep(3)
    value = os.urandom(1 << 20)
    for i in range(500):
        assert c("SET", f"{{a}}large{i % 250}", value) == "OK"
    running = spawn(as_replica)
    assert until(lambda: any(n["phase"] == "rebuilding" for n in status(other["port"])["nodes"]), 20), (
        "no full copy was seen"
    )
    signal_all([primary], signal.SIGKILL)
    time.sleep(0.3)
    shutil.rmtree(primary["dir"])
    spawn(as_primary)
    assert until(lambda: "see quorate recover" in tool("status", at)[1], 20), "the full copy had ended"
    if CONTROL:
        running.kill()
        running.wait()
        spawn(as_replica)
    time.sleep(5)

    def on_disk():
        return [
            f.name for f in Path(replica["dir"]).rglob("*") if f.is_file() and b"{a}999" in f.read_bytes()
        ]

    before = on_disk()
    code, said = tool("recover", at, "--yes", "--timeout", 15)
    print(said)
    time.sleep(5)
    print(tool("status", at)[1].splitlines()[-1])
    replies = [ask(other["port"], "GET", f"{{a}}{i}") for i in range(0, 1000, 10)]
    end(
        replies.count(None) == 0,
        f"recover exited with {code}. Of 100 keys, {replies.count(None)} read as absent. Files of the survivor "
        f"that hold them: {len(before)} before, {len(on_disk())} after",
    )
