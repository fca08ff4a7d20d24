"""A user who may administer a cluster, but not reach its data, gains nothing by the newer commands."""

OPERATOR = "+@admin +@connection +cluster +info +quorate -quorate|export -quorate|import -acl"
NEEDS = {
    "PEER FEED request side": "export",
    "EXPORT FEED request": "export",
    "PEER RECEIPT receipt": "import",
    "standby step step": "import",
    "STANDBY CONTACT 1 contact": "import",
    "HOLD RELEASE token": "import",
    "IMPORT KEYS token entries": "import",
}


def test_an_operator_with_no_data_rights_can_only_look_at_a_pair(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    assert node.call("ACL", "SETUSER", "operator", "on", ">secret", *OPERATOR.split()) == "OK"
    with node.connect() as operator:
        assert operator.call("AUTH", "operator", "secret") == "OK"
        refusal = "NOPERM User operator has no permissions to run the 'quorate|{}' command"
        replies = {form: operator.call("QUORATE", *form.split()) for form in NEEDS}
        assert replies == {form: refusal.format(right) for form, right in NEEDS.items()}
        assert operator.call("QUORATE", "STANDBY", "CONTACT") == 0
    assert node.call("ACL", "DRYRUN", "operator", "QUORATE", "STANDBY", "REPORT") == "OK"
