"""A password that is sent by mistake is not kept where others can read it."""

MISTAKES = [
    "ACL SETUSR trips on >very-secret",
    "ACL SETUSER >very-secret",
    "ACL SHARE >very-secret 1 SET on",
    "ACL very-secret",
    "QUORATE STANDBI CONTACT very-secret",
    "CONFIG SETT requirepass very-secret",
    "ONCE token 60 AUTH very-secret",
    "ONCE token 60 AUHT very-secret",
    "ONCE token 60 HELLO 3 AUTH trips very-secret",
    "ONCE token 60 ACL SETUSER trips >very-secret",
    "ONCE token 60 ONCE token 60 AUTH very-secret",
    "ONCE token AUTH very-secret",
    "TAGGED short AUTH very-secret",
    "COMMAND GETKEYS AUTH very-secret",
]


def test_no_log_shows_a_password_in_a_mistaken_command(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, slowlog_log_slower_than=0)
    node = cluster.nodes[0]
    for mistake in MISTAKES:
        node.call(*mistake.split())
    assert cluster.call("ONCE", "{a}token", 60, "SET", "{a}key", "harmless") == "OK"
    entries = [" ".join(entry[3]) for entry in node.call("SLOWLOG", "GET", 128)]
    assert [entry for entry in entries if "very-secret" in entry] == []
    assert {"ONCE {a}token 60 SET {a}key harmless", "ONCE token 60 AUTH (redacted)"} <= set(entries)
    assert "very-secret" not in f"{node.log()} {node.admin('EVENTS')} {node.call('ACL', 'LIST')}"
