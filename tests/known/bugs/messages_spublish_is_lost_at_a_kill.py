"""Clients send SPUBLISH through a gateway, where another client subscribes, and the channel's primary is killed, up to 25 times.
Right outcome: the subscriber hears every message that was confirmed and counted it as a receiver, or it is closed. The control hands over instead."""

import contextlib
import json
import os
import signal
import threading
import time

from kit import CONTROL, C, ask, cluster, end, gw, owner, start_again, until

PUBLISHERS, ROUNDS = 6, 25


def publish(port, name, stop, counted):
    c, n = C(port, 40), 0
    while not stop.is_set():
        texts = [f"{name}:{n + i}" for i in range(5)]
        n += 5
        counted.update(
            text
            for text, reply in zip(texts, c.pipeline([("SPUBLISH", "news", text) for text in texts]))
            if reply == 1
        )


with cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    limit, missed, rounds, total = time.time() + 120, set(), 0, 0
    while rounds < ROUNDS and time.time() < limit and not missed:
        rounds += 1
        nodes = json.loads((root / "cluster" / "nodes.json").read_text())
        assert until(lambda: len(owner(nodes, "news")[1]) == 2, 30)
        primary, replicas = owner(nodes, "news")
        subscriber, stop, counted, heard = C(g.port), threading.Event(), set(), set()
        assert subscriber("SSUBSCRIBE", "news")[0] == "ssubscribe"
        threads = [
            threading.Thread(target=publish, args=(g.port, i, stop, counted), daemon=True)
            for i in range(PUBLISHERS)
        ]
        for t in threads:
            t.start()
        time.sleep(0.3)
        ask(replicas[0]["port"], "CLUSTER", "FAILOVER") if CONTROL else os.kill(
            primary["pid"], signal.SIGKILL
        )
        time.sleep(0.3)
        stop.set()
        for t in threads:
            t.join()
        assert until(lambda: isinstance(ask(g.port, "SPUBLISH", "news", "end"), int), 20)
        with contextlib.suppress(ConnectionError), contextlib.closing(subscriber):
            while "end" not in heard:
                heard.add(subscriber.read()[2])
            while counted - heard and subscriber.ready(8):
                heard.add(subscriber.read()[2])
            assert subscriber("PING")[0] == "pong"
            missed = counted - heard
        total += len(counted)
        assert start_again(root)
    end(
        not missed,
        f"after {rounds} rounds and {total} messages, a subscriber that is still open has missed {len(missed)} for which SPUBLISH gave 1",
    )
