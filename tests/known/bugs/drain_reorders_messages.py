"""One gateway client publishes to one channel, by PUBLISH and from a script in turn, each after the last reply. Each rack is drained in turn, and nothing
is stopped. `--restart` does the manual's rolling restart instead. The control does neither."""

import contextlib
import os
import signal
import sys
import threading
import time

from kit import CONTROL, C, children, cluster, command_of, end, gw, tool, until

with cluster(shards=3) as (root, nodes), gw(nodes), children() as spawn:
    sub, heard, stop = C(8990), [], threading.Event()
    sub("SUBSCRIBE", "news")

    def listen():
        with contextlib.suppress(OSError):
            while True:
                heard.append(int(sub.read()[2]))

    def publish():
        c, i = C(8990), 0
        while not stop.is_set():
            i += 1
            reply = (
                c("PUBLISH", "news", i)
                if i % 2
                else c(
                    "EVAL",
                    "redis.call('incr', KEYS[1]) return redis.call('publish', 'news', ARGV[1])",
                    1,
                    "k",
                    i,
                )
            )
            assert type(reply) is int, reply

    threading.Thread(target=listen, daemon=True).start()
    publisher = threading.Thread(target=publish)
    publisher.start()
    for n in nodes:
        address = f"127.0.0.1:{n['port']}"
        if "--restart" in sys.argv and not CONTROL:
            argv = command_of(n)
            os.kill(n["pid"], signal.SIGTERM)
            assert until(lambda: not os.path.exists(f"/proc/{n['pid']}/fd/1"), 15)
            spawn(argv)
        elif not CONTROL:
            assert tool("drain", address, "--rack", n["rack"])[0] == 0
            time.sleep(0.3)
            assert tool("drain", address, "--rack", n["rack"], "--undo")[0] == 0
        assert tool("wait", address)[0] == 0
        time.sleep(0.5)
    stop.set()
    publisher.join()
    time.sleep(1)
    wrong = [(a, b) for a, b in zip(heard, heard[1:]) if b <= a]
    end(not wrong, f"{len(heard)} messages were heard. {len(wrong)} came after a later one: {wrong[:5]}")
