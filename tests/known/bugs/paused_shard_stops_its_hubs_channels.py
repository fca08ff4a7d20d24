"""The only node of one shard is paused. At another shard, a script and a PUBLISH send to a subscriber of the same node, on 16 channels each.
Right: it hears them all, as in 0.2.1. In the control nothing is paused.
This is the strict form of the three tests in test_gateway_messages.py and test_revoked_subscribers.py that pause another shard than the hub's."""

import contextlib
import os
import signal

from kit import CONTROL, C, cluster, end, gw, owner, until

CHANNELS = [f"city:{n}" for n in range(16)]
SCRIPT = "return redis.call('PUBLISH', ARGV[1], 'script')"
with cluster(shards=3, replicas=0, settings=["node-timeout=60s"]) as (_, nodes), gw(nodes) as gateway:
    healthy, paused = owner(nodes, "a")[0], owner(nodes, "b")[0]
    subscriber, heard = C(healthy["port"], 5), []
    subscriber.pipeline([("SUBSCRIBE", channel) for channel in CHANNELS])
    assert until(lambda: C(gateway.port)("SET", "a", 1) == "OK", 20)
    clients = [(channel, C(healthy["port"]), C(gateway.port)) for channel in CHANNELS]
    if not CONTROL:
        os.kill(paused["pid"], signal.SIGSTOP)
    try:
        for channel, direct, through in clients:
            direct.send(("PUBLISH", channel, "plain"))
            through.send(("EVAL", SCRIPT, 1, "a", channel))
        with contextlib.suppress(OSError):
            while len(heard) < 32:
                heard.append(subscriber.read())
    finally:
        os.kill(paused["pid"], signal.SIGCONT)
end(len(heard) == 32, f"the subscriber heard {len(heard)} of 32 messages")
