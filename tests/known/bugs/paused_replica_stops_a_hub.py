"""With `evict-after 20s`, a hub hands over and is then paused, so the new hub's shard has one paused replica. One spare publishes, and another listens.
Right: the message is confirmed and heard. In the control nothing is paused.
This is what test_a_message_that_is_sent_again_in_its_own_turn_arrives and test_messages_wait_for_the_writes_before_them demanded of 0.2.1."""

import contextlib
import signal

from kit import CONTROL, C, Fleet, ask, end, shards, until

PORTS = range(9000, 9005)
with Fleet(flags=["--node-timeout=20s", "--evict-after=20s"]) as fleet:
    fleet.create(PORTS, "--shards", 1, "--replicas", 2)
    assert until(lambda: len(shards()[0, 16383]) == 3, 20)
    old, heir, other = shards()[0, 16383]
    subscriber, client = (C(port, 15) for port in PORTS if port not in (old, heir, other))
    assert subscriber("SUBSCRIBE", "news") and client("PUBLISH", "news", "first") == 0
    assert subscriber.read()[2] == "first" and until(lambda: ask(heir, "CLUSTER", "FAILOVER") == "OK", 20)
    assert until(lambda: client("CLUSTER", "SLOTS")[0][2][1] == heir, 20)
    if not CONTROL:
        fleet.signal([old], signal.SIGSTOP)
    reply, heard = client("PUBLISH", "news", "second"), None
    with contextlib.suppress(OSError):
        heard = subscriber.read()[2]
end((reply, heard) == (0, "second"), f"PUBLISH gave {reply}, and the subscriber heard {heard}")
