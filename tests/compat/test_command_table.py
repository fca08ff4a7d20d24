"""COMMAND gives each command the ACL categories and the routing tips that a real server gives it."""

from harness import Connection
from reference import reference_server

# Granting @connection gives no power over other clients.
ADMINISTRATIVE = {"client|kill", "client|list", "client|unblock", "client|no-evict"}
# These show keys, so they need more here than in Valkey.
STRICTER = {"cluster|countkeysinslot": {"@read"}, "cluster|getkeysinslot": {"@read", "@dangerous"}}
# Servers differ among themselves over these.
UNSETTLED = {"wait", "pubsub|help"}


def command_table(connection):
    rows = connection.call("COMMAND")
    return {row[0]: row for top in rows for row in (top[9] or [top])}


def test_categories_and_tips_match_a_real_server(make_cluster, ports, folder):
    with make_cluster(shards=0, start=False).add_node().connect() as connection:
        ours = command_table(connection)
    with reference_server(ports.take(), folder) as port, Connection("127.0.0.1", port) as connection:
        theirs = command_table(connection)
        valkey = "valkey_version" in connection.call("INFO", "server")
    names = ours.keys() & theirs.keys() - UNSETTLED
    assert len(names) > 250

    def expected(name):
        categories = set(theirs[name][6]) | STRICTER.get(name, set())
        return categories - {"@connection"} if name in ADMINISTRATIVE else categories

    assert {
        name: set(ours[name][6]) ^ expected(name) for name in names if set(ours[name][6]) != expected(name)
    } == {}

    # Redis 7.0 has fewer tips, and those for routing are the ones that clients act on. It splits MSETNX, wrongly.
    def routing(row):
        return {tip for tip in row[7] if valkey or tip.startswith("request_policy")}

    differing = {
        name
        for name in names
        if (valkey or routing(theirs[name])) and routing(ours[name]) != routing(theirs[name])
    }
    assert differing <= (set() if valkey else {"msetnx"})
