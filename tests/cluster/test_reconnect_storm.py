"""Every client reconnects and asks for the map, in the middle of a failover."""

import resource

import pytest

CLIENTS = 3000


@pytest.mark.slow
def test_a_storm_of_map_requests_fails_no_other_node(cluster, load):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    traffic = load(cluster)
    dead, *heirs = cluster.copies(0)
    targets = [*heirs, cluster.primary(1)]
    dead.kill()

    clients = []
    for number in range(CLIENTS):
        clients.append(targets[number % len(targets)].connect())
        clients[-1].send(*[("CLUSTER", "SLOTS"), ("CLUSTER", "NODES")] * 5)
    for client in clients:
        with client:
            assert all(len(client.read()) == 3 and len(client.read().splitlines()) == 9 for _ in range(5))

    cluster.wait_for_heir(0, dead)
    traffic.wait_served()
    events = [event for node in cluster.awake() for event in node.admin("EVENTS")]
    assert {event["node"] for event in events if event["kind"] in ("fail", "evict")} == {dead.id}
    traffic.finish()
