"""Fencing tokens across a forced promotion."""

from harness import wait_until


def test_a_standby_passes_the_epoch_of_a_recovery_that_it_never_heard_of(make_cluster):
    source, standby = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    standby.run("standby", standby.address, "--of", source.address)
    standby.kill()
    survivor, *lost = source.nodes
    source.kill(lost)

    def recovered():
        source.run("recover", survivor.address, *source.gone(), "--yes", check=False)
        fence = survivor.call("FENCE", "a")
        return fence and fence[1] > 10**15 and fence[1]

    token = wait_until(recovered, "an epoch by the clock")
    source.kill()
    standby.start()
    wait_until(lambda: standby.nodes[0].info().get("standby_role"), "the standby to lead its shard")
    standby.run("promote", standby.address, "--source-gone", "--yes")
    assert standby.call("FENCE", "a")[1] > token
