"""Classic PUBLISH reaches every subscriber in the cluster, and no node that has none."""

from harness import wait_until


def test_messages_reach_subscribers_on_every_node_once_and_in_order(cluster):
    listeners = [node.connect() for node in cluster.nodes]
    for number, listener in enumerate(listeners):
        assert listener.call(*[("SUBSCRIBE", "news"), ("PSUBSCRIBE", "n*")][number % 2])[2] == 1
    for publisher in cluster.nodes:
        with publisher.connect() as client:
            assert (
                client.pipeline(("PUBLISH", "news", f"{publisher.port} {n}") for n in range(20)) == [1] * 20
            )
        for listener in listeners:
            assert [listener.read()[-1] for _ in range(20)] == [f"{publisher.port} {n}" for n in range(20)]
    for listener in listeners:
        assert listener.call("PING") == ["pong", ""]
        listener.close()


def test_nodes_with_no_subscriber_are_spared_unless_they_hold_the_hubs_shard(cluster):
    received = lambda: {node: int(node.info()["total_net_repl_input_bytes"]) for node in cluster.nodes}  # noqa: E731
    publisher, listening, channel = cluster.replicas(2)[1], cluster.replicas(1)[0], "news"
    with listening.connect() as listener, cluster.replicas(2)[0].connect() as bystander:
        listener.call("SUBSCRIBE", channel)
        bystander.call("SUBSCRIBE", f"{{{channel}}}weather")
        before = received()
        publisher.call("PUBLISH", channel, "x" * 1_000_000)
        assert len(listener.read()[2]) == 1_000_000
        loaded = {node for node, count in received().items() if count - before[node] > 1_000_000}
        assert loaded == {listening, *cluster.copies(0)}


def test_subscriptions_outlast_their_hub(cluster):
    publisher, listening = cluster.replicas(0)[1], cluster.replicas(1)[1]
    with listening.connect() as listener:
        listener.call("PSUBSCRIBE", "*")
        cluster.primary(0).kill()
        for channel in map(str, range(16)):

            def heard(channel=channel):
                publisher.call("PUBLISH", channel, "hello")
                listener.send(("PING",))
                return channel in [message[2] for message in iter(listener.read, ["pong", ""])]

            wait_until(heard, f"a message on {channel}")


def test_a_subscription_is_confirmed_even_with_replies_off(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect(timeout=10) as listener:
        listener.send(["CLIENT", "REPLY", "OFF"], ["PING"], ["SUBSCRIBE", "news"])
        assert listener.read() == ["subscribe", "news", 1]
