"""Fencing tokens across a forced promotion."""

import pytest
from harness import wait_until
from pairs import UNCHECKED, attach, force, side_of, varint
from test_clocks import Clocks


@pytest.mark.parametrize("standby_is", ["dead", "locked out"])
@pytest.mark.parametrize("forced_before", [False, True])
def test_a_standby_passes_the_epoch_of_a_recovery_that_it_never_heard_of(
    make_cluster, folder, forced_before, standby_is
):
    source, standby = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    if forced_before:
        source.run("standby", source.address, "--of", standby.address)
        standby.kill()
        source.run("promote", source.address, "--source-gone", "--yes")
        standby.start()
        wait_until(lambda: standby.nodes[0].info().get("standby_role") == "stopped", "the old source to stop")
    standby.run("standby", standby.address, "--of", source.address, "--set-aside", folder / "aside")
    _, first = source.call("FENCE", "a")
    if standby_is == "dead":
        standby.kill()
    else:
        # It still tells the recovered source that it was not promoted, but can no longer hear from it.
        source.run("user", source.address, "quorate-standby", "--delete")
    survivor, *lost = source.nodes
    source.kill(lost)

    def recovered():
        source.run("recover", survivor.address, *source.gone(), "--yes", check=False)
        fence = survivor.call("FENCE", "a")
        if standby_is == "dead" and str(fence).startswith(UNCHECKED):
            source.add_node("new")  # A shard stores the step only with a second copy.
            assert "is unpaired, but" in source.run("unpair", survivor.address, "--yes", check=False).stderr
        return fence and fence[1] > 10**15 and fence[1]

    token = wait_until(recovered, "an epoch by the clock")
    assert token > first
    source.kill()
    if standby_is == "dead":
        standby.start()
    else:
        report = standby.call("QUORATE", "STANDBY", "REPORT").encode(errors="surrogateescape")
        assert varint(side_of(standby)) in report and varint(token) not in report
        standby.nodes[0].restart()
    wait_until(lambda: standby.nodes[0].info().get("standby_role"), "the standby to lead its shard")
    standby.run("promote", standby.address, "--source-gone", "--yes")
    assert standby.call("FENCE", "a")[1] > token


def test_the_side_forced_last_has_the_higher_epochs_though_its_tools_clock_is_slow(make_cluster, folder):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    east.kill()
    force(west)
    _, first = west.call("FENCE", "a")
    west.kill()
    east.start()
    (node,) = east.nodes
    Clocks(east, folder).set(node.rack, -600)
    east.env = node.env  # The node runs on with its right clock.
    force(east)
    assert east.call("FENCE", "a")[1] > first
