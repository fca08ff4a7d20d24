"""A gateway's subscribers hear a quiet channel and a busy one, another client hears key events, and their shard hands over again and again.
Right outcome: each subscriber gets every confirmed PUBLISH of the quiet channel, or is closed. The control has no hand-over; --alone has no other client."""

import contextlib
import multiprocessing
import random
import re
import select
import sys
import threading
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, until

SUBSCRIBERS, SECONDS = 3, 30


def listen(port, channels, subscribed, stop, results):
    clients = [C(port) for _ in range(SUBSCRIBERS)]
    for c in clients:
        for channel in channels:
            assert c("SUBSCRIBE", channel)[0] == "subscribe"
    subscribed.set()
    heard, tails = {c.s: [] for c in clients}, {c.s: b"" for c in clients}
    while not stop.is_set():
        for s in select.select(list(heard), [], [], 0.2)[0]:
            data = b""
            with contextlib.suppress(OSError):
                data = s.recv(1 << 20)
            if not data:
                del heard[s]
                continue
            data = tails[s] + data
            tails[s] = data[data.rfind(b"]") + 1 :][-16:]
            heard[s] += map(int, re.findall(rb"\[(\d+)\]", data))
    results.put(list(heard.values()))


with cluster(shards=2, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    slots = {name: ask(g.port, "CLUSTER", "KEYSLOT", name) for name in ("{%d}" % i for i in range(60))}
    # Both channels are heard at the first shard, and have their hubs at the second.
    quiet, busy = (
        next(name for name, slot in slots.items() if slot < 8192 and slot % 8 == lane) for lane in (5, 6)
    )
    hub = owner(nodes, next(name for name, slot in slots.items() if slot >= 8192))[0]["port"]
    other = C(g.port)
    if "--alone" not in sys.argv:
        assert other("PSUBSCRIBE", "__keyevent@0__:*")[0] == "psubscribe"
    subscribed, stop, results = multiprocessing.Event(), multiprocessing.Event(), multiprocessing.Queue()
    multiprocessing.Process(
        target=listen, args=(g.port, (quiet, busy), subscribed, stop, results), daemon=True
    ).start()
    assert subscribed.wait(20)
    limit, confirmed, hand_overs = time.time() + SECONDS, [], 0

    def publish_quietly():
        c, n = C(hub, 30), 0
        while time.time() < limit:
            n += 1
            if not isinstance(c("PUBLISH", quiet, f"[{n}]"), Error):
                confirmed.append(n)
            time.sleep(0.005)

    def publish_bursts():
        c = C(hub, 30)
        while time.time() < limit:
            c.pipeline([("PUBLISH", busy, "x" * 50000)] * 100)
            time.sleep(0.03)

    threads = [threading.Thread(target=work, daemon=True) for work in (publish_quietly, publish_bursts)]
    for t in threads:
        t.start()
    while time.time() < limit:
        if not CONTROL and (replicas := owner(nodes, quiet)[1]):
            hand_overs += ask(random.choice(replicas)["port"], "CLUSTER", "FAILOVER") == "OK"
        time.sleep(0.3)
    for t in threads:
        t.join()
    time.sleep(8)
    stop.set()
    still_open = results.get(timeout=20)
    assert len(confirmed) > 100
    missed = [len(set(confirmed) - set(each)) for each in still_open]
    end(
        not any(missed),
        f"after {hand_overs} hand-overs, the {len(still_open)} subscribers that are still open have missed {missed} of {len(confirmed)} confirmed messages",
    )
