"""quorate unpair."""


def test_a_source_forgets_its_standby(make_cluster):
    standby, source = make_cluster(shards=1, replicas=0), make_cluster(shards=2, replicas=0)
    source.run("standby", source.address, "--of", standby.address)
    assert "is not a source" in source.run("unpair", source.address, "--yes", check=False).stderr
    source.run("promote", source.address)
    standby.kill()  # It may not have begun to follow.
    _, token = source.call("FENCE", "a")
    assert "--yes" in source.run("unpair", source.address, check=False).stderr
    assert source.primary().info()["standby_role"] == "source"

    for _ in range(2):
        source.run("unpair", source.address, "--yes")
    assert "standby" not in source.run("status", source.address).stdout.lower()
    for node in source.nodes:
        assert "standby_role" not in node.info() and node.call("ACL", "USERS") == ["default"]
    assert source.call("SET", "a", "1") and source.call("FENCE", "a")[1] >= token

    standby.start()
    standby.wait_healthy()
    standby.run("standby", standby.address, "--of", source.address)
    standby.run("promote", standby.address)
    assert standby.call("GET", "a") == "1"
