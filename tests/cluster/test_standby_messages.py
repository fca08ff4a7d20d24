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
