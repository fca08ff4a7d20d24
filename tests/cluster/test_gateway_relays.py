"""A gateway finds a way round a blocked path as long as any node offers one."""

import contextlib

import pytest
from harness import wait_until
from harness.network import add_rules, in_group, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def start_gateway(cluster):
    gateway = cluster.add_gateway(start=False, hold_time=60, doubt_time=60)
    gateway.wrapper = in_group(gateway.port)
    gateway.start()
    return gateway


def block(source, primary, packets=""):
    add_rules("output", f"meta skgid {source.port} tcp dport {primary.port} {packets} drop")


def test_a_detour_is_found_after_the_password_of_the_maps_login_was_removed(make_cluster):
    cluster = make_cluster(shards=1, env={"QUORATE_PASSWORD": "a long enough password"})
    gateway = start_gateway(cluster)

    def change(*rules):
        for node in cluster.nodes:
            assert node.call("ACL", "SETUSER", "trips", *rules) == "OK"

    gateway.password = None
    change("on", ">old", ">new", "~*", "+@all")
    with gateway.connect() as client:
        for count, password in enumerate(["old", "new"], 1):
            assert client.pipeline([("AUTH", "trips", password), ("INCR", "n")]) == ["OK", count]
        change("resetpass", ">new")
        block(gateway, cluster.primary())
        assert client.call("INCR", "n") == 3


def test_a_relay_that_loses_its_own_path_is_replaced(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for node in cluster.nodes:
        node.wrapper = in_group(node.port)
    cluster.start()
    cluster.create(1, 2)
    gateway, (primary, *replicas) = start_gateway(cluster), cluster.copies()
    with gateway.connect(60) as client:
        assert client.call("INCR", "n") == 1
        block(gateway, primary)
        assert client.call("INCR", "n") == 2
        gateway.wait_logged("through the node at")
        block(
            next(node for node in replicas if f"through the node at {node.address}" in gateway.log()), primary
        )
        assert client.call("INCR", "n") == 3


def test_links_that_one_relay_has_no_room_for_go_through_another(make_cluster):
    cluster = make_cluster(shards=1, spares=2, maxclients=160)  # Each node relays 20 links.
    gateway, primary = start_gateway(cluster), cluster.primary()
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(gateway.connect(60)) for _ in range(25)]
        assert all(worker.call("PING") == "PONG" for worker in workers)
        block(gateway, primary)
        for worker in workers:
            worker.send(("BLPOP", "q", 0))
        wait_until(lambda: primary.info()["blocked_clients"] == "25", "every worker to wait", 50)
        assert primary.call("RPUSH", "q", *["job"] * 25) == 25
        assert all(worker.read() == ["q", "job"] for worker in workers)


def test_new_links_take_a_detour_while_old_ones_still_work(make_cluster):
    cluster = make_cluster(shards=1)
    gateway = start_gateway(cluster)
    with gateway.connect() as reader, gateway.connect() as worker:
        assert reader.call("RPUSH", "q", "job") == worker.call("LLEN", "q") == 1
        block(gateway, cluster.primary(), "tcp flags & (syn|ack) == syn")
        worker.send(("BLPOP", "q", 0))
        wait_until(lambda: reader.call("LLEN", "q") == 0, "the pop", 30)
        assert worker.read() == ["q", "job"]
