"""A replica of shard A is stopped, a spare replaces it, and it returns as a spare. It later joins shard B and leads it. No slot ever moves.
Right outcome: KEYS at each primary of a current map lists every key once, and KEYS at B works while A is down. In the control the node does not restart."""

import time

from kit import CONTROL, C, Error, Fleet, ask, end, shards, tool, until

with Fleet() as fleet:
    fleet.create(range(9000, 9009), "--replicas", 2, "--shards", 2)
    (range_a, a), (range_b, b) = sorted(shards().items())
    seed, mover = a[0], a[1]
    for i in range(200):
        assert ask(seed, "SET", i, 1) == "OK"
    if not CONTROL:
        fleet.kill([mover], 15)
        assert until(lambda: len(set(shards(seed)[range_a]) - {mover}) == 3, 40)
        fleet.start([mover])
        assert tool("wait", f"127.0.0.1:{mover}")[0] == 0
    assert tool("drain", f"127.0.0.1:{mover}", "--timeout", 30)[0] == 0  # So that A does not take it back.
    assert until(lambda: mover not in shards(seed)[range_a], 20)
    assert until(lambda: len(shards(seed)[range_a]) == 3, 20)
    for spare in set(fleet.procs) - {mover, *sum(shards(seed).values(), [])}:
        assert tool("drain", f"127.0.0.1:{spare}", "--timeout", 30)[0] == 0
    assert tool("drain", f"127.0.0.1:{mover}", "--undo")[0] == 0
    leaver = next(p for p in shards(seed)[range_b] if p % 3 == mover % 3)
    assert tool("drain", f"127.0.0.1:{leaver}", "--timeout", 30)[0] == 0
    assert until(lambda: mover in shards(seed)[range_b], 40)
    assert until(
        lambda: shards(seed)[range_b][0] == mover or (C(mover)("CLUSTER", "FAILOVER"), time.sleep(1))[1], 20
    )
    time.sleep(3)
    listed = [C(ports[0])("KEYS", "*") for ports in shards(seed).values()]
    assert not any(isinstance(keys, Error) for keys in listed), listed
    fleet.kill(shards(seed)[range_a])
    time.sleep(3)
    later = C(mover)("KEYS", "*")
    end(
        sum(map(len, listed)) == 200 and not isinstance(later, Error),
        f"KEYS listed {sum(map(len, listed))} of 200 keys. With A down, KEYS at B gave {later if isinstance(later, Error) else len(later)}",
    )
