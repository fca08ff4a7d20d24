"""A pipeline of 45 KB reaches a node whole. Its first request is refused, so the later ones for that slot must be refused too.

The shard is full. The pipeline is RPUSH q first, 400 reads of other slots, DEL of a large key in another slot, and RPUSH q second.
It is sent while the primary is stopped for a moment, and the script checks that the kernel holds all of it before the primary runs again.
The client then sends again whatever was refused. --control runs the nodes with `io epoll`.
"""

import fcntl
import os
import signal
import struct
import termios

from kit import CONTROL, C, Error, cluster, end, owner, until

with cluster(shards=1, settings=["maxmemory=32mb", "io=" + ("epoll" if CONTROL else "io_uring")]) as (
    root,
    nodes,
):
    primary, _ = owner(nodes, "q")
    c = C(primary["port"])
    wrong = 0
    for _attempt in range(5):
        c("DEL", "q")
        assert (
            until(lambda: c("SET", "ballast", "x") == "OK", 5)
            and c("SET", "ballast", "x" * (40 << 20)) == "OK"
        )
        assert c("SET", "probe", "x").startswith("OOM")
        requests = (
            [("RPUSH", "q", "first")]
            + [("GET", "{other}" + "k" * 80 + str(i)) for i in range(400)]
            + [("DEL", "ballast"), ("RPUSH", "q", "second")]
        )
        os.kill(primary["pid"], signal.SIGSTOP)
        try:
            assert until(lambda: open(f"/proc/{primary['pid']}/stat").read().split(") ")[1][0] == "T", 1)
            c.send(*requests)
            arrived = until(
                lambda: struct.unpack("i", fcntl.ioctl(c.s, termios.TIOCOUTQ, b"\0" * 4))[0] == 0, 0.2
            )
        finally:
            os.kill(primary["pid"], signal.SIGCONT)
        assert arrived, "the node's kernel did not take the whole pipeline"
        replies = [c.read() for _ in requests]
        assert isinstance(replies[0], Error), replies[0]
        for request, reply in zip(requests, replies):
            if isinstance(reply, Error):
                assert until(lambda: not isinstance(c(*request), Error), 5)
        held = c("LRANGE", "q", 0, -1)
        print(f"first: {replies[0][:3]}; second: {str(replies[-1])[:3]}; the list after the retry: {held}")
        wrong += held != ["first", "second"]
    end(wrong == 0, f"{wrong} of 5 pipelines ran a request behind a refused one of the same slot")
