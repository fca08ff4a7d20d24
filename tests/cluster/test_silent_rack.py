"""Several silent hosts of one rack are failed over on that evidence, and one silent host is not."""

import pytest


@pytest.mark.parametrize(
    ("scope", "grounds"), [("rack", "and so are other hosts"), ("host", "has been silent for")]
)
def test_a_successor_gives_the_grounds_for_its_suspicion(make_cluster, load, scope, grounds):
    # A long timeout keeps the two waits seconds apart, however busy the machine is.
    cluster = make_cluster(start=False, node_timeout="6s")
    for index, node in enumerate(cluster.nodes):
        node.settings["host"] = f"host-{index}"
    cluster.start()
    cluster.create(3, 2)
    traffic = load(cluster)
    old = cluster.primary(0)
    victims = cluster.rack(old.rack) if scope == "rack" else [old]
    for node in victims:
        node.pause()

    events = cluster.wait_for_heir(0, old).admin("EVENTS")
    suspicions = [event["text"] for event in events if event["kind"] == "suspect" and event["node"] == old.id]
    assert grounds in suspicions[0]

    traffic.wait_served()
    for node in victims:
        node.resume()
    cluster.wait_healthy()
    traffic.finish()
