"""A primary that gets little processor time hands its shard to a copy that has enough."""

import time

import pytest


@pytest.mark.slow  # The replica needs a processor to spare, which a crowded machine does not have.
def test_a_primary_that_is_stopped_in_bursts_gives_way_to_its_only_replica(make_cluster):
    cluster = make_cluster(shards=3, replicas=1)
    primary, replica = cluster.copies(0)
    deadline = time.monotonic() + 60
    while replica.call("ROLE")[0] != "master":
        assert time.monotonic() < deadline
        primary.pause()
        time.sleep(0.2)
        primary.resume()
        time.sleep(0.03)
