"""A transaction with a ONCE has run, and is repeated on a connection that has not logged in, at a node and at a gateway.
Right: its EXEC gets INDOUBT. In the control, the connection logs in first."""

from kit import CONTROL, C, cluster, end, gw

PASSWORD = "a-long-enough-password"
TRANSACTION = [("MULTI",), ("ONCE", "{rider}token", 600_000, "INCR", "{rider}fare"), ("EXEC",)]
with cluster(shards=1, replicas=0) as (_, nodes):
    first = C(nodes[0]["port"])
    assert first.pipeline(TRANSACTION)[-1] == [1]
    assert first("ACL", "SETUSER", "default", "resetpass", f">{PASSWORD}") == "OK"
    with gw(nodes) as gateway:
        requests = [("AUTH", PASSWORD), *TRANSACTION] if CONTROL else TRANSACTION
        replies = [C(port).pipeline(requests)[-1] for port in (nodes[0]["port"], gateway.port)]
    end(all(each == [1] or each.startswith("INDOUBT") for each in replies), f"the EXECs got {replies}")
