"""A client that tracks with OPTIN sends CLIENT CACHING NO inside a transaction, through a gateway.
Right: the error is among the transaction's replies, and the rest runs. The control asks a node."""

import kit
from field_kit import Caching

with kit.cluster(shards=1, replicas=0) as (_, nodes), kit.gw(nodes) as gateway:
    c = Caching(9000 if kit.CONTROL else gateway.port, "OPTIN")
    assert c("SET", "fare", 1) == "OK"
    replies = c.pipeline([("MULTI",), ("CLIENT", "CACHING", "NO"), ("INCR", "fare"), ("EXEC",)])
kit.end(isinstance(replies[-1], list) and replies[-1][1] == 2, f"the transaction got {replies}")
