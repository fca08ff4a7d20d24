"""A client subscribes at a gateway. The gateway and the channel's hub then pause for 3 s, as when their machine does, and a message is published elsewhere.
Right outcome: the subscriber gets that confirmed message, or is closed. In the control only the hub pauses."""

import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, signal_all, until

with cluster(shards=2, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    slots = {name: ask(g.port, "CLUSTER", "KEYSLOT", name) for name in ("{%d}" % i for i in range(60))}
    # It is heard at the first shard, and has its hub at the second.
    channel = next(name for name, slot in slots.items() if slot < 8192 and slot % 8 >= 4)
    at_hub = next(name for name, slot in slots.items() if slot >= 8192)
    rounds = []
    for _ in range(3):
        assert until(lambda: len(owner(nodes, at_hub)[1]) == 2, 30)
        time.sleep(2)
        publisher = C(owner(nodes, channel)[0]["port"])
        paused = [owner(nodes, at_hub)[0]] + ([] if CONTROL else [{"pid": g.pid}])
        subscriber, heard = C(g.port), []
        assert subscriber("SUBSCRIBE", channel)[0] == "subscribe"
        signal_all(paused, signal.SIGSTOP)
        try:
            began = time.time()
            time.sleep(0.01)
            assert publisher("PUBLISH", channel, "first") == 1
            time.sleep(max(0, began + 3 - time.time()))
        finally:
            signal_all(paused, signal.SIGCONT)
        time.sleep(1)
        assert not isinstance(publisher("PUBLISH", channel, "second"), Error)
        try:
            while "second" not in heard:
                heard.append(subscriber.read()[2])
        except ConnectionError:
            heard.append("closed")
        subscriber.close()
        rounds.append(heard)
    end(
        ["second"] not in rounds,
        f"of the confirmed messages 'first' and 'second', the subscribers of three rounds heard: {rounds}",
    )
