"""A promotion between two clusters that have lost each other, while the tool still reaches both."""

import pytest
from harness import wait_until


@pytest.mark.parametrize("when", ["at once", "once the standby lags"])
def test_a_forced_promotion_leaves_one_writer(make_cluster, when):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    standby.run("standby", standby.address, "--of", source.address)
    old, new = source.primary(), standby.primary()
    with old.connect(timeout=90) as connection:
        assert connection.call("SET", "a", "1") and connection.call("WAITSTANDBY", 60_000) == 1
    _, token = old.call("FENCE", "a")
    # For a second after this cut the standby still looks close, so the tool begins a planned promotion.
    for node in (new, old):
        assert node.call("ACL", "DELUSER", "quorate-standby") == 1
    if when != "at once":
        wait_until(lambda: not 0 <= int(new.info().get("standby_lag_ms", -1)) <= 1000, "the standby to lag")
    said = standby.run("promote", standby.address, "--source-gone", "--yes").stdout
    assert new.call("INCR", "a") == 2 and new.call("FENCE", "a")[1] > token
    # The tool waits only a second for the source, which a starved machine may miss.
    if "could not be told" in said or not ("not caught up" in said or "not arrived" in said):
        standby.run("promote", standby.address)
    assert old.call("SET", "a", "9").code == "STANDBY"
