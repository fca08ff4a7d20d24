"""In the middle of an upgrade, rack A runs the new program, and B and C the last release. B and C fail, and A is recovered. A fails too.
B boots, is recovered by the program that it has, takes a write, and is upgraded (not with --stay). Then A boots. B was recovered last, so it must go on, and A must stop.
In the control B is upgraded before its recovery."""

import subprocess
import sys
import time

from kit import CONTROL, EARLIER, QUORATE, Fleet, end, reply, tool, until

PORTS = list(range(9000, 9009))
A, B, C = (PORTS[i::3] for i in range(3))
NEW_A, NEW_B = [9010, 9011, 9013], [9014, 9015, 9017]


def recover(f, side, more, value):
    time.sleep(2)
    for _ in range(2):
        subprocess.run(
            [f.binary.get(side[0], QUORATE), "recover", f"127.0.0.1:{side[0]}", "--yes", "--timeout", "4"],
            capture_output=True,
        )
    f.start(more)
    assert until(lambda: reply(side[0], "SET", "k", value) == "OK", 20)
    time.sleep(2)


with Fleet(host=lambda p: f"h{p % 3}") as f:
    f.binary = dict.fromkeys(PORTS + NEW_B, EARLIER)
    f.create(PORTS)
    f.upgrade(A)
    time.sleep(1)
    f.kill(B + C)
    recover(f, A, NEW_A, "earlier")
    f.kill(A + NEW_A)
    if CONTROL:
        f.binary = {}
    f.start(B)
    recover(f, B, NEW_B, "later")
    for p in A + C:
        assert tool("forget", f"127.0.0.1:{B[0]}", f"127.0.0.1:{p}")[0] == 0
    time.sleep(2)
    if "--stay" not in sys.argv:
        f.kill(B + NEW_B, 15)
        f.binary = {}
        f.start(B + NEW_B)
    assert until(lambda: reply(B[0], "SET", "k", "later") == "OK", 20)
    time.sleep(2)
    f.start(A + NEW_A)
    time.sleep(12)
    reads = [reply(side[0], "GET", "k")[:90] for side in (A, B)]
    writes = [reply(side[0], "SET", "k", side[0])[:90] for side in (A, B)]
    end(
        reads[1] == "later" and writes[0] != "OK",
        f"12 s after A boots, reads at A and B get {reads}, and writes {writes}",
    )
