"""Messages do not pass between the sides of a pair, so only the source takes them unasked."""

from harness import wait_until
from pairs import attach


def first_reply(server, *command):
    with server.connect() as client:
        return client.call(*command)


def test_an_old_source_refuses_subscribers_and_publishers_until_it_is_the_source_again(make_cluster):
    old, new = make_cluster(shards=1, spares=1), make_cluster(shards=1, replicas=0)
    attach(new, old)
    gateway = old.add_gateway()
    new.run("promote", new.address)
    for server in (*old.nodes, gateway):
        wait_until(lambda at=server: "STANDBY" in str(first_reply(at, "SUBSCRIBE", "a")), "a refusal")
        for command in [("PSUBSCRIBE", "*"), ("SSUBSCRIBE", "a"), ("PUBLISH", "a", 1), ("SPUBLISH", "a", 1)]:
            assert first_reply(server, *command).code == "STANDBY"
        with server.connect() as subscriber, old.primary().connect() as publisher:
            assert subscriber.call("STALEREADS") and subscriber.call("SUBSCRIBE", "a")[2] == 1
            assert publisher.call("STALEREADS") and publisher.call("PUBLISH", "a", "local") >= 0
            assert subscriber.read() == ["message", "a", "local"]
    old.run("promote", old.address)
    for server in (*old.nodes, gateway):
        wait_until(
            lambda at=server: first_reply(at, "SUBSCRIBE", "a") == ["subscribe", "a", 1], "a subscription"
        )


def test_a_gateway_takes_a_refused_subscriber_once_it_has_sent_stalereads(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    with standby.add_gateway().connect() as client:
        assert client.call("SUBSCRIBE", "a").code == "STANDBY"
        assert client.call("STALEREADS") == "OK"
        assert client.call("SUBSCRIBE", "a") == ["subscribe", "a", 1]


def test_a_gateway_takes_subscribers_as_soon_as_the_promoted_primary_does(make_cluster):
    east, west = make_cluster(shards=1), make_cluster(shards=1)
    attach(west, east)
    for side, primary, gateway in [(each, each.primary(), each.add_gateway()) for each in (west, east)] * 2:
        for node in side.nodes:
            wait_until(lambda at=node: "STANDBY" in str(first_reply(at, "SUBSCRIBE", "a")), "a refusal")
        side.run("promote", side.address)
        wait_until(lambda at=primary: first_reply(at, "SUBSCRIBE", "a") == ["subscribe", "a", 1], "the role")
        assert first_reply(gateway, "SUBSCRIBE", "a") == ["subscribe", "a", 1]


def test_a_message_that_was_queued_before_a_swap_is_refused(make_cluster):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(new, old)
    with old.primary().connect() as client:
        assert client.call("MULTI") == "OK" and client.call("PUBLISH", "a", 1) == "QUEUED"
        new.run("promote", new.address)
        wait_until(lambda: "STANDBY" in str(first_reply(old.primary(), "PUBLISH", "a", 1)), "a refusal")
        assert "STANDBY" in str(client.call("EXEC"))
        assert client.call("PING") == "PONG"
