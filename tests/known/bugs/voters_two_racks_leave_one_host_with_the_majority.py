"""Four shards have one copy on each of three hosts, which stand in two racks. The host with most primaries is killed.
Voters are to be spread over hosts too, so every shard takes writes again within 10 s. The control has one rack for all."""

import collections
import time

import kit
from kit import CONTROL, end, tool, until
from votes_kit import Counters, at

P = list(range(9000, 9012))
with kit.Fleet(host=lambda p: f"h{p % 3}") as f:
    for p in P:
        f.flags = ["--rack=r2" if p % 3 == 2 and not CONTROL else "--rack=r1"]
        f.start([p])
    code, text = tool("create", "--replicas", 2, *map(at, P))
    assert code == 0, text
    load = Counters(P, 8)
    time.sleep(14)  # The rebalancer has had its turn.
    shards = list(kit.shards().values())
    assert all(sorted(p % 3 for p in ports) == [0, 1, 2] for ports in shards), shards
    host = collections.Counter(ports[0] % 3 for ports in shards).most_common(1)[0][0]
    print(tool("status", at(9000))[1])
    assert not load.stuck()
    load.lap()
    f.kill([p for p in P if p % 3 == host])
    time.sleep(2)
    until(lambda: not load.stuck(), 28)
    gap, stuck = load.lap(), load.stuck()
    print(tool("status", at(9000 + (host + 1) % 3))[1])
end(
    gap < 10,
    f"after the loss of host h{host}, {len(stuck)} of 8 keys take no write; the longest pause was {gap} s",
)
