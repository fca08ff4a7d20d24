"""A former source has one key that the new source lacks. Turning it round must not save all of its 10 MB.

With --control it has 100 KB.
"""

import os

from kit import CONTROL, C, Fleet, end, tool, until

with Fleet() as fleet:
    for port in (9100, 9000):
        fleet.create([port], "--replicas", 0)
    assert tool("standby", "127.0.0.1:9100", "--of", "127.0.0.1:9000")[0] == 0
    client = C(9000)
    for number in range(1 if CONTROL else 100):
        assert client("SET", number, os.urandom(100_000)) == "OK"
    assert client("WAITSTANDBY", 10_000) == 1
    fleet.kill([9100])
    assert client("SET", "stray", 1) == "OK"
    fleet.signal([9000], 19)
    fleet.start([9100])
    assert until(lambda: tool("promote", "127.0.0.1:9100", "--source-gone", "--yes")[0] == 0, 60)
    fleet.signal([9000], 18)
    aside = fleet.root / "aside"
    assert tool("standby", "127.0.0.1:9000", "--of", "127.0.0.1:9100", "--set-aside", aside)[0] == 0
    size = sum(file.stat().st_size for file in aside.rglob("*"))
    end(size < 1_000_000, f"{size} bytes were set aside")
