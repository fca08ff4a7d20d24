"""What `quorate events` remembers."""

import json

from harness import wait_until


def timeline(cluster):
    return [json.loads(line) for line in cluster.run("events", cluster.address, "--json").stdout.splitlines()]


def test_a_failover_outlasts_chatter_and_the_nodes_that_decided_it(make_cluster):
    cluster = make_cluster(shards=1)
    old, bystander = cluster.primary(), cluster.add_node()
    wait_until(lambda: bystander.admin("NODE")["ready"])
    assert bystander.admin("DRAIN", node=bystander.id)  # So that it stays out of it.
    old.kill()
    tenure = cluster.wait_for_heir(0, old) and cluster.shard()["tenure"]
    wait_until(
        lambda: {"new-primary", "node-failed"} <= {event["kind"] for event in bystander.admin("EVENTS")}
    )
    assert [
        event["epoch"] for event in timeline(cluster) if event["kind"] in ("take-over", "new-primary")
    ] == [tenure]

    for node in cluster.nodes[:3]:
        node.kill()
        (node.dir / "events").unlink(missing_ok=True)
        node.start()
    cluster.wait_healthy()
    for number in range(600):
        assert bystander.admin("DRAIN", node=bystander.id, undo=number % 2 == 0)
    events = timeline(cluster)
    assert [event["kind"] for event in events if event["epoch"] == tenure] == ["new-primary"]
    assert any(event["kind"] == "node-failed" and event["node"] == old.id for event in events)


def test_a_hand_over_is_told_from_a_failover(make_cluster):
    cluster = make_cluster(shards=1)
    _, second, third = cluster.copies()
    assert second.call("CLUSTER", "FAILOVER") == "OK"
    cluster.wait_healthy()
    second.kill()

    def planned():
        return [event.get("planned") for event in third.admin("EVENTS") if event["kind"] == "new-primary"]

    wait_until(lambda: len(planned()) >= 2, "the failover")
    assert planned()[:2] == [True, False]
