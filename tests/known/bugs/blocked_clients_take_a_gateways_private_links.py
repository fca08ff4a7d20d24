"""One user's blocked clients must not hold up another's WATCH at a gateway. With --control none is blocked."""

import resource
import time

from kit import CONTROL, C, ask, cluster, end, gw

with cluster(shards=1, replicas=0) as (root, nodes):
    resource.setrlimit(resource.RLIMIT_NOFILE, (600, 600))  # A sixth is for private links.
    for user in ("worker", "trips"):
        assert ask(9000, "ACL", "SETUSER", user, "on", ">secret", "~*", "+@all") == "OK"
    with gw(nodes, 8990, "--hold-time", "2") as gateway:
        workers = [C(gateway.port) for _ in range(0 if CONTROL else 120)]
        for worker in workers:
            assert worker("AUTH", "worker", "secret") == "OK"
            worker.send(("BLPOP", "jobs", 0))
        time.sleep(0.5)
        replies = C(gateway.port).pipeline([("AUTH", "trips", "secret"), ("WATCH", "k")])
        end(replies == ["OK", "OK"], f"another user gets {replies}")
