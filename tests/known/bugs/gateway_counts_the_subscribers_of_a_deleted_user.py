"""A user is deleted, which closes its subscriber at a gateway. Another client publishes two seconds later.
Right outcome: PUBLISH counts nobody. In the control the subscriber leaves by itself."""

import contextlib
import time

from kit import CONTROL, C, ask, cluster, end, gw

with cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as gateway:
    for node in nodes:
        assert ask(node["port"], "ACL", "SETUSER", "shop", "on", ">secret", "&*", "+subscribe") == "OK"
    subscriber = C(gateway.port)
    assert subscriber("AUTH", "shop", "secret") == "OK" and subscriber("SUBSCRIBE", "news")[2] == 1
    if CONTROL:
        subscriber.close()
    else:
        assert all(ask(node["port"], "ACL", "DELUSER", "shop") == 1 for node in nodes)
        with contextlib.suppress(ConnectionError):
            raise AssertionError(f"the subscriber stayed, and got {subscriber.read()}")
    time.sleep(2)
    count = ask(gateway.port, "PUBLISH", "news", "text")
    end(count == 0, f"PUBLISH counted {count}")
