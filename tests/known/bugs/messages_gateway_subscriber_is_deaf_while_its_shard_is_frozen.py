"""A gateway's client subscribes to a classic channel with a hash tag. All nodes of the tag's shard freeze, and messages are confirmed at the channel's healthy hub for 25 s.
Right outcome: the subscriber hears them or is closed, as a direct one is when a shard has been down for 6 s. The control kills those nodes instead."""

import contextlib
import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, signal_all, until

with cluster(shards=3, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    slots = {name: ask(g.port, "CLUSTER", "KEYSLOT", name) for name in ("{%d}" % i for i in range(60))}
    # It is heard at the first shard, and has its hub at the third.
    channel = next(name for name, slot in slots.items() if slot < 5000 and slot % 8 >= 6)
    publisher = C(owner(nodes, next(name for name, slot in slots.items() if slot > 12000))[0]["port"])
    primary, replicas = owner(nodes, channel)
    subscriber = C(g.port)
    assert subscriber("SUBSCRIBE", channel)[0] == "subscribe"
    time.sleep(2)
    signal_all([primary, *replicas], signal.SIGKILL if CONTROL else signal.SIGSTOP)
    try:
        confirmed = 0
        while confirmed < 25 and not subscriber.ready(1):
            assert not isinstance(publisher("PUBLISH", channel, confirmed), Error)
            confirmed += 1
        deaf = confirmed == 25 and subscriber("PING")[0] == "pong"
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal_all([primary, *replicas], signal.SIGKILL)
    end(
        not deaf,
        f"after {confirmed} confirmed messages, a second apart, the subscriber "
        + ("has heard none and answers PING" if deaf else "has heard one or is closed"),
    )
