"""A gateway loses its network for 20 s, while every node goes on. Its subscribers miss messages, so they must be closed.

During the cut, a new dial fails with "No route to host", as it does when a cable, a switch or a route is gone.
With --silent such a dial hangs instead, and the bug shows in some runs. With --control the cut lasts 5 s, which the links survive.
"""

import subprocess
import sys
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

SUBSCRIPTIONS = [
    ("SUBSCRIBE", "news"),
    ("PSUBSCRIBE", "ne*"),
    ("SUBSCRIBE", "{a}news"),
    ("SSUBSCRIBE", "{a}shard"),
    ("SUBSCRIBE", "__keyevent@0__:set"),
]
with cluster(settings=["notify-keyspace-events=E$"]) as (root, nodes), gw(nodes) as g:
    subscribers = [C(g.port) for _ in SUBSCRIPTIONS]
    for c, words in zip(subscribers, SUBSCRIPTIONS):
        assert c(*words)[1] == words[1]
    publisher = C(owner(nodes, "{a}")[0]["port"])
    own, slots, sent = publisher.s.getsockname()[1], publisher("CLUSTER", "SLOTS"), 0

    def publish_for(seconds):
        global sent
        for _ in range(seconds * 5):
            sent += 1
            replies = publisher.pipeline(
                [
                    ("SET", f"{{a}}{sent}", 1),
                    ("PUBLISH", "news", sent),
                    ("PUBLISH", "{a}news", sent),
                    ("SPUBLISH", "{a}shard", sent),
                ]
            )
            assert not any(isinstance(r, Error) for r in replies), replies
            time.sleep(0.2)

    publish_for(2)
    dials = (
        ""
        if "--silent" in sys.argv
        else "tcp dport 9000-9008 tcp flags syn reject with icmp type host-unreachable;"
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table ip cut {{ chain c {{ type filter hook input priority 0;
        tcp sport {own} accept; tcp dport {own} accept; {dials} tcp dport 9000-9008 drop; tcp sport 9000-9008 drop; }}; }}""",
    )
    publish_for(5 if CONTROL else 20)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    publish_for(8)
    assert publisher("CLUSTER", "SLOTS") == slots, "the cluster changed"
    deaf = 0
    for c, words in zip(subscribers, SUBSCRIPTIONS):
        heard, closed = [], False
        try:
            while c.ready(0.3):
                heard.append(c.read()[-1])
        except ConnectionError:
            closed = True
        print(
            *words, f"heard {len(heard)} of {sent}, last {heard[-1]}, and is", "closed" if closed else "open"
        )
        deaf += len(heard) < sent and not closed
    end(not deaf, f"{deaf} of {len(subscribers)} subscribers missed messages and stayed open")
