"""A reader that waits at a gateway for a stream's next entry misses none."""

from harness import Connection, wait_until


def test_a_user_who_may_only_xread_gets_the_entry_that_came_during_a_failover(make_cluster, folder):
    (folder / "acl").write_text("user reader on >r %R~* +xread\nuser default on nopass ~* &* +@all\n")
    cluster = make_cluster(shards=1, acl_file=folder / "acl")
    gateway, old = cluster.add_gateway(), cluster.primary()
    for entry in ["1-1", "2-1"]:
        assert cluster.call("XADD", "{s}old", entry, "f", "v") == entry
    assert cluster.call("XDEL", "{s}old", "2-1") == 1 and cluster.call("SET", "{s}text", 1) == "OK"
    with Connection(gateway.host, gateway.port) as reader:
        assert reader.call("AUTH", "reader", "r") == "OK"
        assert reader.call("XREAD", "BLOCK", 0, "STREAMS", "{s}text", "$").code == "WRONGTYPE"
        reader.send(("XREAD", "BLOCK", 0, "STREAMS", "{s}old", "{s}new", "$", "$"))
        wait_until(lambda: old.info()["blocked_clients"] == "1", "the reader to wait")
        denials = old.call("ACL", "LOG")

        gateway.pause()  # So that the entry comes before it can send anything again.
        old.kill()
        cluster.wait_for_heir(0, old)
        assert cluster.call("XADD", "{s}new", "3-1", "f", "v") == "3-1"
        gateway.resume()
        assert reader.read() == [["{s}new", [["3-1", ["f", "v"]]]]]
        assert denials == []
