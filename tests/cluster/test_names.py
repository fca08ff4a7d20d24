"""Nodes that announce names, and restart at other addresses as pods do. An old address falls silent."""

import shlex
import time

import pytest
from harness import wait_until
from harness.network import count_packets, drop_packets, private_network


class Pods:
    def __init__(self, cluster, hosts, with_mount):
        self.cluster, self.hosts, self.answers = cluster, hosts, {}
        self.names = {node: f"pod{number}.test" for number, node in enumerate(cluster.nodes)}
        hosts.touch()
        program = hosts.with_name("quorate")
        command = [*with_mount(f"--bind {hosts} /etc/hosts"), cluster.program]
        program.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
        program.chmod(0o755)
        cluster.program = str(program)
        for number, node in enumerate(cluster.nodes):
            node.host = node.settings["bind"] = f"127.1.0.{number + 1}"
            node.settings |= {"announce": self.names[node], "host": self.names[node]}
            node.seeds = [f"{self.names[seed]}:{seed.port}" for seed in cluster.nodes[:3]]
            node.program = cluster.program
            self.publish(node)
        cluster.start()
        cluster.create(len(cluster.nodes) // 3, 2)

    def publish(self, node):
        self.answers[node] = node.host
        with self.hosts.open("r+") as file:  # The nodes have this very file mounted, and may be reading it.
            file.write("".join(f"{host} {self.names[each]}\n" for each, host in self.answers.items()))

    def move(self, node, publish=True):
        node.terminate()
        drop_packets(f"ip daddr {node.host}")
        node.host = node.settings["bind"] = node.host.replace("127.1.", "127.2.")
        if publish:
            self.publish(node)
        node.start()


@pytest.fixture
def make_pods(make_cluster, folder, with_mount):
    with private_network():
        yield lambda shards: Pods(make_cluster(shards=shards, start=False), folder / "hosts", with_mount)


def events(nodes, kind, since):
    every = (event for node in nodes for event in node.admin("EVENTS", since_us=int(since * 1e6)))
    return [event for event in every if event["kind"] == kind]


def test_no_node_goes_on_using_an_old_address_so_a_later_failover_is_like_any_other(make_pods):
    pods = make_pods(5)
    cluster = pods.cluster
    keys = [cluster.key(shard) for shard in range(5)]
    gateway = cluster.add_gateway()
    assert all(gateway.call("SET", key, "before") == "OK" for key in keys)
    for rack in ("rack-2", "rack-3"):
        for node in cluster.rack(rack):
            pods.move(node)
            wait_until(lambda: node.admin("NODE")["ready"], "the node to be ready")  # noqa: B023
    cluster.wait_healthy()
    old = ",".join(node.host.replace("127.2.", "127.1.") for node in cluster.nodes if node.rack != "rack-1")
    strays = count_packets(f"meta l4proto udp ip daddr {{ {old} }}")
    cluster.kill(cluster.rack("rack-1"))
    assert all(gateway.call("SET", key, "after") == "OK" for key in keys)
    assert strays() == 0


def test_a_node_whose_name_lags_is_a_sound_copy_but_is_not_ready_and_does_not_lead(make_pods):
    pods = make_pods(3)
    cluster = pods.cluster
    node = cluster.primary(0)
    pods.move(node, publish=False)
    wait_until(lambda: node.admin("NODE")["ready"] is False and node in cluster.copies(0), "it to be in sync")
    since = time.time()
    node.call("CLUSTER", "FAILOVER")
    time.sleep(max(0, since + 3 - time.time()))
    assert events(cluster.nodes, "fail", since) == []
    assert node in cluster.replicas(0) and not node.admin("NODE")["ready"]
    pods.publish(node)
    cluster.wait_healthy()


def test_status_names_the_replicas_that_no_peer_can_dial(make_pods):
    pods = make_pods(3)
    cluster = pods.cluster
    primary, replicas = cluster.primary(0), cluster.replicas(0)
    for node in replicas:
        pods.move(node, publish=False)
        wait_until(lambda node=node: node in cluster.copies(0), "it to be in sync")

    def unreached():
        return {each["node"] for each in primary.admin("STATUS")["problems"] if each["kind"] == "unreached"}

    ids = {node.admin("NODE")["id"] for node in replicas}
    wait_until(lambda: unreached() == ids, "status to name both", timeout=60)
    for node in replicas:
        pods.publish(node)
    wait_until(lambda: not unreached(), "status to name neither", timeout=60)


def test_a_tool_goes_on_to_a_names_other_addresses(make_pods):
    pods = make_pods(1)
    node = pods.cluster.nodes[2]
    silent, refusing = (each.host for each in pods.cluster.nodes[:2])
    drop_packets(f"ip daddr {silent} tcp dport {node.port}")
    with pods.hosts.open("a") as hosts:
        hosts.writelines(f"{host} all.test\n" for host in (silent, refusing, node.host))
    assert "pod2.test" in pods.cluster.run("status", f"all.test:{node.port}", "--json").stdout
