"""No user can keep another out of a gateway by taking all of its seats."""

import contextlib
import time

import pytest
from harness import Connection, wait_until
from test_guards import FULL
from test_revocation import ROOT, connect_as, define, is_stopped


def take_seats(stack, gateway, count, *commands):
    """The harness's own connections may hold some at first."""

    def arrive():
        client = stack.enter_context(Connection(gateway.host, gateway.port))
        with contextlib.suppress(ConnectionError):
            return FULL not in [client.call(*command) for command in commands] and client

    return [wait_until(arrive, "a seat") for _ in range(count)]


def verdict(stack, gateway, *login):
    time.sleep(0.01)  # The seats are counted anew.
    return stack.enter_context(Connection(gateway.host, gateway.port)).call(*login)


def test_a_user_who_fills_a_gateway_gives_way_to_another_up_to_its_share(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    define(cluster, folder, "reader", "on ~* +get +ping")
    define(cluster, folder, "trips", "on ~* +@all -@dangerous")
    gateway = cluster.add_gateway(maxclients=48)
    with contextlib.ExitStack() as stack:
        readers = take_seats(stack, gateway, 48, ("AUTH", "reader", "reader"))
        assert verdict(stack, gateway, "AUTH", "reader", "reader") == FULL
        assert verdict(stack, gateway, "AUTH", "trips", "wrong").code in ("WRONGPASS", "ERR")
        trips = take_seats(stack, gateway, 3, ("HELLO", 2, "AUTH", "trips", "trips"))
        assert verdict(stack, gateway, "AUTH", "trips", "trips") == FULL
        assert verdict(stack, gateway, "AUTH", "reader", "reader") == FULL
        assert [client.call("SET", "k", 1) for client in trips] == ["OK"] * 3
        assert [is_stopped(client, "PING") for client in readers] == [True] * 3 + [False] * 45
        assert gateway.metric("clients") == 48


def test_a_second_login_at_a_gateway_takes_no_second_share(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    for user in "trips", "reader":
        define(cluster, folder, user, "on +ping")
    gateway = cluster.add_gateway(maxclients=32)
    with contextlib.ExitStack() as stack:
        take_seats(stack, gateway, 32, ("AUTH", "trips", "trips"))
        take_seats(stack, gateway, 2, ("PING",), ("AUTH", "reader", "reader"))
        assert verdict(stack, gateway, "PING") == FULL


def test_clients_that_never_log_in_keep_no_user_out_of_a_gateway(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    define(cluster, folder, "trips", "on ~* +set")
    gateway = cluster.add_gateway(maxclients=16)
    wait_until(lambda: gateway.metric("clients") <= 1, "the harness's connections to close")
    with contextlib.ExitStack() as stack:
        for _ in range(60):
            stack.enter_context(Connection(gateway.host, gateway.port))
        (client,) = take_seats(stack, gateway, 1, ("AUTH", "trips", "trips"))
        assert client.call("SET", "k", 1) == "OK"


@pytest.mark.slow
def test_one_users_blocked_clients_leave_a_private_link_for_another(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    for user in "worker", "trips":
        define(cluster, folder, user)
    gateway = cluster.add_gateway(start=False)
    join = ["--port", str(gateway.port), "--join", cluster.address]
    gateway.spawn(["prlimit", "--nofile=240", gateway.program, "gateway", *join])  # 40 private links.
    wait_until(lambda: gateway.call("PING") == "PONG", "the gateway")
    with contextlib.ExitStack() as stack:
        for _ in range(45):
            stack.enter_context(connect_as(gateway, "worker")).send(("BLPOP", "jobs", 0))
        wait_until(lambda: cluster.primary().info()["blocked_clients"] == "40", "all links to be taken")
        assert stack.enter_context(connect_as(gateway, "trips")).call("BLPOP", "k", 0.01) is None
        assert cluster.primary().info()["blocked_clients"] == "40"


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["node", "gateway"])
def test_a_pool_within_its_share_gets_into_a_full_server(make_cluster, folder, kind):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT, maxclients=800)
    for user in "reader", "trips":
        define(cluster, folder, user)
    server = cluster.add_gateway(maxclients=800) if kind == "gateway" else cluster.primary()
    with contextlib.ExitStack() as stack:
        take_seats(stack, server, 800, ("AUTH", "reader", "reader"), ("PING",), ("GET", "k"))
        if kind == "node":  # It claims a seat only after the login.
            pool = [stack.enter_context(connect_as(server, "trips")) for _ in range(48)]
        else:
            pool = [stack.enter_context(Connection(server.host, server.port)) for _ in range(48)]
            for client in pool:
                client.send(("AUTH", "trips", "trips"))
            assert [client.read() for client in pool] == ["OK"] * 48
        assert [client.call("GET", "k") for client in pool] == [None] * 48


def test_a_full_replica_fails_no_subscription_at_a_gateway(make_cluster):
    cluster = make_cluster(shards=1, replicas=1, spares=1, maxclients=20)
    gateway, (replica,) = cluster.add_gateway(), cluster.replicas()
    with contextlib.ExitStack() as stack:
        wait_until(lambda: stack.enter_context(replica.connect()).call("GET", "k") == FULL, "a full replica")
        subscriber = stack.enter_context(gateway.connect())
        assert subscriber.call("SUBSCRIBE", "news") == ["subscribe", "news", 1]
        assert gateway.call("PUBLISH", "news", "a") == 1 and subscriber.read()[-1] == "a"


def test_one_users_subscribers_leave_links_for_another(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    for user in "crowd", "trips":
        define(cluster, folder, user, "on &* +@all")
    define(cluster, folder, "deaf", "on +ping")
    gateway = cluster.add_gateway(start=False)
    join = ["--port", str(gateway.port), "--join", cluster.address, "--hold-time", "1"]
    gateway.spawn(["prlimit", "--nofile=288", gateway.program, "gateway", *join])  # 48 links for subscribers.
    with contextlib.ExitStack() as stack:

        def subscribe(user):
            client = stack.enter_context(wait_until(lambda: Connection(gateway.host, gateway.port)))
            assert client.call("AUTH", user, user) == "OK"
            return client, client.call("SUBSCRIBE", user)

        crowd, answers = zip(*(subscribe("crowd") for _ in range(60)), strict=True)
        assert answers == (["subscribe", "crowd", 1],) * 60 and subscribe("deaf")[1].code == "NOPERM"
        trips, answers = zip(*(subscribe("trips") for _ in range(4)), strict=True)
        assert answers == (["subscribe", "trips", 1],) * 4
        assert not any(is_stopped(client, "PING") for client in crowd)
        assert cluster.primary().call("PUBLISH", "trips", "fares") == 4
        assert [client.read()[-1] for client in trips] == ["fares"] * 4


def test_clients_that_close_at_once_are_bounded_and_keep_no_live_one_out(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    gateway, lost, kept = cluster.add_gateway(hold_time=60, maxclients=40), cluster.key(0), cluster.key(1)
    cluster.primary(0).kill()
    for _ in range(60):
        with gateway.connect() as client:
            assert client.call("SET", kept, 1) == "OK"
            client.send(("INCR", lost))
    wait_until(lambda: gateway.metric("requests_abandoned_total") >= 50, "most to be dropped", 20)
    assert gateway.metric("requests_waiting") <= 10 and gateway.metric("requests_failed_total") == 0
    with contextlib.ExitStack() as stack:
        assert all(stack.enter_context(gateway.connect()).call("GET", kept) == "1" for _ in range(38))
