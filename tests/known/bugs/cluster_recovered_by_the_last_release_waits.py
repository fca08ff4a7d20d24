"""0.2.0 recovers one rack, which is then upgraded node by node. It must come back from a clean stop.
In the control the present program recovers it."""

import subprocess
import time

from kit import CONTROL, QUORATE, RELEASE_0_2_0, Fleet, end, reply, tool, until

PORTS = list(range(9000, 9009))
A = PORTS[::3]
with Fleet() as f:
    if not CONTROL:
        f.binary = dict.fromkeys(PORTS, RELEASE_0_2_0)
    f.create(PORTS)
    assert reply(9000, "SET", "k", "kept") == "OK"
    time.sleep(1)
    f.kill([p for p in PORTS if p not in A])
    time.sleep(2)
    for _ in range(2):
        command = [
            QUORATE if CONTROL else RELEASE_0_2_0,
            "recover",
            "127.0.0.1:9000",
            "--yes",
            "--timeout",
            "4",
        ]
        gone = ",".join(f"127.0.0.1:{p}" for p in PORTS if p not in A)
        subprocess.run(command + (["--gone", gone] if CONTROL else []), check=False)
    time.sleep(2)
    for p in A:
        f.kill([p], 15)
        f.binary.pop(p, None)
        f.start([p])
        time.sleep(1.5)
    time.sleep(3)
    print("after the upgrade:", [reply(9000, "GET", k) for k in "abc"])
    f.kill(A, 15)
    f.start(A)
    back = until(lambda: all(reply(9000, "GET", k) is None for k in "abc"), 8)
    print("after a clean stop:", [reply(9000, "GET", k) for k in "abc"])
    print("forget:", [tool("forget", "127.0.0.1:9000", f"127.0.0.1:{p}")[0] for p in PORTS if p not in A])
    mended = until(lambda: all(reply(9000, "GET", k) is None for k in "abc"), 8)
    end(back, f"it came back by itself: {back}; after forget: {mended}")
