"""WAITAOF through a gateway must not vouch for a write that a power cut took.

With ack-after memory, a client sets a fare hold and then asks WAITAOF 1 2 0, as docs/durability.md advises. The shard's
power fails between the two (kill -9, and the rings go). The client repeats WAITAOF while it gets an error, and an
operator runs quorate recover. Right: the hold is there, or WAITAOF does not answer [1, 2].
With --control the processes are killed but the rings stay, so that nothing is lost.
"""

import signal
import tempfile
import threading
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, cluster, end, gw, signal_all, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=["ack-after=memory", f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as g,
):
    c = C(g.port, 90)
    assert c("SET", "hold:1", "9.00") == "OK" and c("WAITAOF", 1, 2, 0) == [1, 2]
    assert c("SET", "hold:2", "12.50") == "OK"
    signal_all(nodes, signal.SIGKILL)

    def operator():
        time.sleep(1)
        if not CONTROL:
            for ring in Path(rings).iterdir():
                ring.unlink()
        if tool("up", "--dir", root / "cluster", "--detach", "--timeout", 3)[0] != 0:
            tool("recover", "--yes", f"127.0.0.1:{nodes[0]['port']}")

    repair = threading.Thread(target=operator)
    repair.start()
    try:
        for _ in range(120):
            answer = c("WAITAOF", 1, 2, 0)
            if not isinstance(answer, Error):
                break
            time.sleep(0.25)
    except ConnectionError:
        answer = "a closed connection"
    repair.join()
    assert until(lambda: ask(g.port, "GET", "hold:1") == "9.00", 20)
    hold = ask(g.port, "GET", "hold:2")
    end(
        answer != [1, 2] or hold == "12.50",
        f"WAITAOF answered {answer}, and the hold that it covers is {hold!r}",
    )
