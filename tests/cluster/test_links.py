"""TCP links between nodes, on a network that loses packets."""

import re
import subprocess
import time

import pytest
from harness import wait_until
from harness.network import drop_packets, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def dialled_ports(node):
    """The local ports of the links that this node has opened."""
    sockets = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout
    ports = re.findall(rf":(\d+) +\S+ +users:.*pid={node.pid},", sockets)
    return {int(port) for port in ports} - {node.port, node.port + 10000}


@pytest.mark.parametrize("cut", ["publisher", "subscriber"])
def test_publish_resumes_on_a_new_link_when_the_old_one_goes_silent(make_cluster, cut):
    cluster = make_cluster(shards=1, spares=2)
    spares = [node for node in cluster.nodes if node not in cluster.copies()]
    nodes = dict(zip(["publisher", "subscriber"], spares, strict=True))

    with nodes["subscriber"].connect() as listener:
        listener.call("SUBSCRIBE", "news")
        assert nodes["publisher"].call("PUBLISH", "news", "before") == 0 and listener.read()[2] == "before"
        (port,) = dialled_ports(nodes[cut])
        hub = cluster.primary().port + 10000  # A client's connection may have the same local port.
        drop_packets(f"tcp sport {port} tcp dport {hub}", f"tcp sport {hub} tcp dport {port}")
        deadline = time.monotonic() + 20
        for text in "meanwhile", "after":
            assert nodes["publisher"].call("PUBLISH", "news", text) == 0 and listener.read()[2] == text
        assert time.monotonic() < deadline


def test_a_node_that_starts_does_not_pile_handshakes_on_a_peer_that_is_slow(make_cluster):
    cluster = make_cluster(shards=1, spares=1, node_timeout="60s", evict_after="60s")
    slow = cluster.copies()
    (spare,) = set(cluster.nodes) - set(slow)
    spare.kill()
    for node in slow:
        node.pause()

    def waiting_at(node):
        command = ["ss", "-Htl", f"sport = :{node.port + 10000}"]
        return int(subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()[1])

    before = [waiting_at(node) for node in slow]
    started = time.monotonic()
    spare.start()
    wait_until(lambda: all(waiting_at(node) > count for node, count in zip(slow, before)), "it to dial")
    time.sleep(1)
    dialled = [waiting_at(node) - count for node, count in zip(slow, before)]
    # A handshake is given 3 s.
    assert max(dialled) <= 1 + (time.monotonic() - started) // 3
