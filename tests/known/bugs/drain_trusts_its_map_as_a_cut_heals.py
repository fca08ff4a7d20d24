"""A node is drained and stopped for repairs. While another node is cut off, it returns, and its shard comes to need it.
`quorate drain` is sent to the cut-off node, and waits. When the cut heals, it must not call the needed node safe to stop.
In the control the cut heals 3 s before the command. With --pause the asked node is frozen instead of cut off."""

import subprocess
import sys
import time

from kit import CONTROL, QUORATE, Fleet, cut, end, heal, reply, shards, status, tool, until

PORTS = range(9000, 9009)
PAUSE = "--pause" in sys.argv
with Fleet() as f:
    f.create(PORTS)
    (primary, needed, other), (good, stale, _), _ = (ports for _, ports in sorted(shards().items()))
    assert tool("drain", f"127.0.0.1:{good}", "--node", f"127.0.0.1:{needed}")[0] == 0
    assert tool("drain", f"127.0.0.1:{stale}")[0] == 0  # So that its return gives no shard a copy to lend.
    f.kill([needed], 15)
    assert until(lambda: any(n["failed"] for n in status(stale)["nodes"]), 15)
    f.signal([stale], 19) if PAUSE else cut([stale], [p for p in PORTS if p != stale])
    mend = (lambda: f.signal([stale], 18)) if PAUSE else heal
    f.start([needed])
    assert until(lambda: needed in shards(good)[0, 5460], 15)
    time.sleep(3)
    f.kill(
        [
            ports[-1] if ports[-1] not in (needed, good) else ports[-2]
            for ports in shards(good).values()
            if len(ports) > 2
        ]
    )
    time.sleep(5)
    assert reply(good, "SET", "b", 1) == "OK" and needed in shards(good)[0, 5460], shards(good)
    if CONTROL:
        mend()
        time.sleep(3)
    argv = [QUORATE, "drain", f"127.0.0.1:{stale}", "--node", f"127.0.0.1:{needed}", "--timeout", "6"]
    drain = subprocess.Popen(argv)
    time.sleep(0.5 if PAUSE else 2.5)
    mend()
    code = drain.wait()
    if code == 0:
        f.kill([needed], 15)
        time.sleep(4)
    answer = reply(good, "SET", "b", 2)
    end(code != 0 or answer == "OK", f"drain exits with {code}; a write then gets: {answer}")
