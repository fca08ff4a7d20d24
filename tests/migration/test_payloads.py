"""RESTORE reads the payloads of real servers, and they read RDBDUMP's."""

from datasets import LIBRARY, Client, assert_same, filling, has_field_deadlines


def carry(source, target, *dump):
    with source.connect() as reader, target.connect() as writer:
        for key in reader.call("KEYS", "*"):
            deadline = max(reader.call("PEXPIRETIME", key), 0)
            payload = reader.call(dump[0], key, *dump[1:])
            assert writer.call("RESTORE", key, deadline, payload, "ABSTTL", "REPLACE") == "OK", key


def test_every_type_and_encoding_goes_both_ways(make_peers, make_cluster):
    (peer,), ours = make_peers(), make_cluster(shards=1)
    Client([peer]).fill(filling(1, has_field_deadlines(peer), rounds=6))
    carry(peer, ours.primary(), "DUMP")
    assert_same([peer], [ours.primary()], at_least=250)
    ours.wait_identical()

    (back,) = make_peers(sanitize_dump_payload="yes")
    version = back.call("FUNCTION", "DUMP").encode(errors="surrogateescape")[0]
    carry(ours.primary(), back, "RDBDUMP", version, "OLD" if version <= 12 else "NEW")
    assert_same([peer], [back], at_least=250)
    for key in peer.call("KEYS", "stream:*"):
        assert back.call("XREVRANGE", key, "+", "-") == peer.call("XREVRANGE", key, "+", "-")
        assert back.call("XINFO", "GROUPS", key) == peer.call("XINFO", "GROUPS", key)


def test_functions_are_restored_and_a_damaged_payload_changes_nothing(make_peers, make_cluster):
    (peer,), node = make_peers(), make_cluster(shards=1, replicas=0).primary()
    peer.call("FUNCTION", "LOAD", LIBRARY % 7)
    assert node.call("FUNCTION", "RESTORE", peer.call("FUNCTION", "DUMP")) == "OK"
    assert node.call("FCALL", "fare", 0) == 7

    peer.call("SET", "key", "theirs")
    node.call("SET", "key", "ours")
    payload = peer.call("DUMP", "key")
    for damaged in (payload[:-1], payload.replace("theirs", "Theirs"), "", peer.call("FUNCTION", "DUMP")):
        assert node.call("RESTORE", "key", 0, damaged, "REPLACE").code == "ERR"
    assert node.call("GET", "key") == "ours"
