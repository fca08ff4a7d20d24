"""A user may run only GET. A gateway must refuse it the commands that the gateway answers itself, as a node does.
The control asks the node."""

from kit import CONTROL, C, Error, cluster, end, gw, tool

COMMANDS = ["PING", "ROLE", "CLIENT LIST", "CLUSTER NODES", "STALEREADS"]
with cluster(shards=1, replicas=0) as (root, nodes), gw(nodes) as gateway:
    assert tool("user", "127.0.0.1:9000", "fares", "on nopass ~* +get")[0] == 0
    client = C(9000 if CONTROL else gateway.port)
    assert client("AUTH", "fares", "any") == "OK"
    allowed = [command for command in COMMANDS if not isinstance(client(*command.split()), Error)]
end(not allowed, f"these were answered: {allowed}")
