"""A tracking client renews a lock in one script or transaction: read, extend, and read again so as to stay tracked. Another client deletes the lock.
The holder must hear of that deletion through a gateway, as it does at a node and at Valkey. The control uses the node."""

import kit
from field_kit import Caching

RENEW = 'redis.call("get", KEYS[1]) redis.call("pexpire", KEYS[1], 60000) return redis.call("get", KEYS[1])'
with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), kit.gw(nodes) as gateway:
    port = kit.owner(nodes, "lock")[0]["port"]
    missed = 0
    for renewal in (
        [["EVAL", RENEW, 1, "lock"]],
        [["MULTI"], ["GET", "lock"], ["PEXPIRE", "lock", 60000], ["GET", "lock"], ["EXEC"]],
    ) * 3:
        assert kit.ask(port, "SET", "lock", "mine") == "OK"
        holder = Caching(port if kit.CONTROL else gateway.port)
        assert "mine" in holder.pipeline(renewal)[-1]
        holder.drain()
        assert kit.ask(port, "DEL", "lock") == 1
        missed += not holder.told("lock")
kit.end(not missed, f"{missed} of 6 holders never heard that their lock was deleted")
