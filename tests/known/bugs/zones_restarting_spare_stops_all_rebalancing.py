"""One spare crashes and restarts every 6 s, while every shard is whole. `primary-zone` is set.
Every primary moves to that zone within 35 s. In the control the spare keeps running."""

import time

import kit
from kit import CONTROL, end, tool
from votes_kit import Zoned, at

P = list(range(9000, 9010))
with Zoned() as f:
    f.create(P, "--replicas", 2, "--shards", 3)
    (spare,) = set(P) - {p for ports in kit.shards().values() for p in ports}
    asked = min(set(P) - {spare})
    code, text = tool("set", at(asked), "primary-zone", "zb")
    assert code == 0, text
    for _ in range(6):
        if not CONTROL:
            f.kill([spare]), f.start([spare])
        time.sleep(6)
    print(tool("status", at(asked))[1])
    away = sum(ports[0] % 3 != 1 for ports in kit.shards(asked).values())
end(away == 0, f"{away} of 3 primaries are outside primary-zone after 36 s")
