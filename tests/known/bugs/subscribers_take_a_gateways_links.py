"""One user's subscribers must not keep another's from subscribing at a gateway. With --control it has none."""

import resource
import time

from kit import CONTROL, C, ask, cluster, end, gw

with cluster(shards=1, replicas=0) as (root, nodes):
    resource.setrlimit(resource.RLIMIT_NOFILE, (600, 600))  # A sixth is for subscribers' links.
    for user in ("crowd", "trips"):
        assert ask(9000, "ACL", "SETUSER", user, "on", ">secret", "&*", "+@all") == "OK"
    with gw(nodes, 8990, "--hold-time", "2") as gateway:
        crowd = [C(gateway.port) for _ in range(0 if CONTROL else 150)]
        for client in crowd:
            assert client("AUTH", "crowd", "secret") == "OK"
            client.send(("SUBSCRIBE", "news"))
        time.sleep(0.5)
        try:
            answer = C(gateway.port, 5).pipeline([("AUTH", "trips", "secret"), ("SUBSCRIBE", "fares")])[1]
        except OSError as error:
            answer = repr(error)
        end(answer == ["subscribe", "fares", 1], f"another user gets {answer}")
