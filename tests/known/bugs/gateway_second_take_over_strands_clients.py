"""A gateway is replaced twice while one client waits in BLPOP. The wait then ends.
Right outcome: the client moves to the newest gateway, and the first one exits. In the control the gateway is replaced once."""

import contextlib
import time

from kit import CONTROL, C, ask, cluster, end, gw, until

with cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), contextlib.ExitStack() as stack:
    first = stack.enter_context(gw(nodes))
    assert until(lambda: ask(first.port, "SET", "warm", 1) == "OK", 10)
    worker = C(first.port)
    assert worker("CLIENT", "SETNAME", "worker") == "OK"
    worker.send(("BLPOP", "q", 0))
    for _ in range(1 if CONTROL else 2):
        newest = stack.enter_context(gw(nodes, first.port, "--take-over"))
        time.sleep(1)
        assert newest.poll() is None
    assert ask(first.port, "RPUSH", "q", "job") == 1 and worker.read() == ["q", "job"]
    exited = until(lambda: worker("PING") == "PONG" and first.poll() is not None, 20)
    moved = "name=worker" in ask(first.port, "CLIENT", "LIST")
    end(
        exited and moved,
        f"up to 20 s after the wait ended, the client has moved: {moved}; the first gateway has exited: {exited}",
    )
