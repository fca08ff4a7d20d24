"""A BCAST client caches a key. Its user's key patterns are taken away for a moment, the key changes, and the patterns are given back.
The client must be told to drop the key, or be closed. The same goes for a client that logs in as another user and back.
The control changes neither the rights nor the login."""

import time

import kit
from field_kit import Caching, user

with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), kit.gw(nodes) as gateway:
    port = kit.owner(nodes, "shop:1")[0]["port"]
    user(root, "shop", "on", "+@all", "~shop:*")
    user(root, "mail", "on", "+@all", "~mail:*")
    time.sleep(1)
    changes = {
        "rights": (lambda c: user(root, "shop", "resetkeys"), lambda c: user(root, "shop", "~shop:*")),
        "login": (lambda c: c("AUTH", "mail", "pw"), lambda c: c("AUTH", "shop", "pw")),
    }
    stale = []
    for where, p in (("node", port), ("gateway", gateway.port)):
        for what, (away, back) in changes.items():
            assert kit.ask(port, "SET", "shop:1", "old") == "OK"
            c = Caching(p, "BCAST", login=("shop", "pw"))
            c.drain()
            assert c("GET", "shop:1") == "old"
            if not kit.CONTROL:
                away(c)
            assert kit.ask(port, "SET", "shop:1", "new") == "OK"
            time.sleep(0.3)
            if not kit.CONTROL:
                back(c)
            if not c.told("shop:1", 3):
                assert c("GET", "shop:1") == "new"
                stale.append(f"{what} at a {where}")
kit.end(not stale, f"{len(stale)} of 4 caches kept the old value: {stale}")
