"""A subscriber hears a message only while its login is known to stand."""

import contextlib
import time

import pytest
from harness.network import add_rules, private_network
from test_message_order import heal, is_readable, texts
from test_revocation import ROOT, connect_as, define

pytestmark = pytest.mark.slow


@pytest.fixture
def network():
    with private_network():
        yield


@pytest.mark.parametrize("resets", [False, True])
def test_a_deleted_user_hears_no_message_after_a_short_cut(network, make_cluster, folder, resets):
    """The cut spares the links that are open, so the node notices nothing."""
    cluster = make_cluster(shards=1, spares=1, node_timeout="60s")
    for user in "gone", "stays":
        define(cluster, folder, user)
    (away,), hub = (node for node in cluster.nodes if node not in cluster.copies()), cluster.primary()
    with connect_as(away, "gone") as gone, connect_as(away, "stays") as stays, hub.connect() as client:
        assert gone.call("SUBSCRIBE", "news") and stays.call("SUBSCRIBE", "news")
        assert client.call("PUBLISH", "news", 0) == 0 and texts(gone, 1) == texts(stays, 1) == ["0"]
        ports = [away.port, *(node.port + 10000 for node in cluster.nodes)]
        add_rules(
            "output",
            *(f"tcp dport {port} tcp flags syn reject with tcp reset" for port in ports),
        )
        cluster.run("user", f"{hub.host}:{hub.port}", "gone", "--delete")
        if not resets:
            heal()
        assert client.call("PUBLISH", "news", 1) == 0
        if resets:
            time.sleep(0.1)
            gone.send(("RESET",))
            heal()
        with contextlib.suppress(ConnectionError):
            assert gone.read() == "RESET"  # If that has outrun the message, nothing is left to close.
        assert texts(stays, 1) == ["1"]


def test_messages_that_wait_for_a_comparison_keep_their_place_among_replies(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    with connect_as(cluster.replicas()[0], "app") as subscriber, cluster.primary().connect() as client:
        assert subscriber.call("SUBSCRIBE", "news")
        time.sleep(2.1)  # Its node's lease ends.
        client.pipeline(("PUBLISH", "news", n) for n in range(100))
        assert texts(subscriber, 100) == [str(n) for n in range(100)]
        assert subscriber.call("PING") == ["pong", ""]


def test_a_comparison_that_outlasts_its_lease_releases_the_messages_before_it(network, make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=1, node_timeout="60s", evict_after="60s")
    define(cluster, folder, "app")
    node, channel = cluster.replicas(1)[0], "news"
    hub = cluster.primary(0)
    others = [other for other in cluster.nodes if other is not node]
    with connect_as(node, "app") as subscriber, connect_as(node, "app") as app, hub.connect() as client:
        assert subscriber.call("SUBSCRIBE", channel)
        time.sleep(3.1)  # Its node's lease ends, and so does its renewal.
        node.pause()
        assert client.call("PUBLISH", channel, 1) == 0
        for other in others:
            other.pause()
        node.resume()
        app.send(("PUBLISH", f"{{{channel}}}other", 1))
        lease_ends = time.monotonic() + 2.05
        time.sleep(1)
        # No later comparison can end.
        add_rules("output", *(f"tcp dport {other.port + 10000} tcp flags syn drop" for other in others))
        time.sleep(max(0, lease_ends - time.monotonic()))
        assert not is_readable(subscriber) and not is_readable(app)
        for other in others:
            other.resume()
        assert texts(subscriber, 1) == ["1"] and app.read() == 0
