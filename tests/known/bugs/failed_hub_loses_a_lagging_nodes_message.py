"""A subscriber's node lags its hub, which confirms a message and then dies. The subscriber must get it or be closed.

With --control nothing lags. It needs nft.
"""

import contextlib
import subprocess
import time

from kit import CONTROL, C, Fleet, end, shards, until

with Fleet() as fleet:
    fleet.create([9000, 9001, 9002])
    fleet.start([9003, 9004])
    time.sleep(3)
    ((hub, *_),) = shards().values()
    subscriber, publisher = C(9003), C(9004)
    subscriber("SUBSCRIBE", "a")
    publisher("PUBLISH", "a", "first")
    assert subscriber.read()[2] == "first"
    if not CONTROL:
        text = (
            "table ip lag {\nchain out { type filter hook output priority 0;\n"
            f"meta skgid 9003 tcp dport {hub + 10000} ct mark set 1\n}}\n"
            "chain in { type filter hook input priority 0;\n"
            f"ct mark 1 tcp sport {hub + 10000} meta length > 150 drop\n}}\n}}"
        )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
        publisher("PUBLISH", "a", "marks the link")
        assert subscriber.read()[2] == "marks the link"
        time.sleep(0.3)  # Until it is acknowledged.
    publisher("PUBLISH", "a", "second" * 20)
    link = C(9004)
    link("GATEWAY", "HELLO", "test")
    assert until(lambda: link("GATEWAY", "DELIVERED", 0) == 0, 2), "the hub did not confirm"
    assert CONTROL or not subscriber.ready(0), "the node did not lag"
    fleet.kill([hub])
    time.sleep(4)
    publisher("PUBLISH", "a", "third")
    heard = "nothing more, and was closed"
    with contextlib.suppress(ConnectionError):
        heard = subscriber.read()[2]
    end(heard != "third", f"of the messages second and third, the subscriber got {heard[:30]}")
