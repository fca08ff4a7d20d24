"""Network namespaces that stand for machines, one in each rack, on one bridge."""

import json
import subprocess

from harness import Cluster, Node

RACKS = 7


class Machines:
    """They are numbered from 1. Make them inside harness.network.private_network()."""

    def __init__(self) -> None:
        self._holders: dict[int, subprocess.Popen[bytes]] = {}
        self._shell("ip link add br0 type bridge; ip addr add 10.9.0.100/24 dev br0; ip link set br0 up")
        for n in range(1, RACKS + 1):
            command = ["unshare", "-n", "sh", "-c", "echo; exec cat"]  # It ends when this process does.
            holder = self._holders[n] = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert holder.stdout and holder.stdout.readline()
            self._shell(f"ip link add v{n} type veth peer name eth0 netns {holder.pid}")
            self._shell(f"ip link set v{n} master br0 up")
            self._shell(f"ip link set lo up; ip addr add 10.9.0.{n}/24 dev eth0; ip link set eth0 up", n)

    def add_node(self, cluster: Cluster, machine: int) -> Node:
        rings = cluster.ring_folder / str(machine)
        rings.mkdir(parents=True, exist_ok=True)
        node = cluster.add_node(f"rack-{machine}", start=False, bind=f"10.9.0.{machine}", ring_folder=rings)
        node.host, node.wrapper = f"10.9.0.{machine}", self._enter(machine)
        return node

    def cap(self, gigabits: float) -> None:
        """Limits every machine's link each way, behind a queue of 5 ms. Zero lifts the limit."""
        queue = f"tbf rate {gigabits}gbit burst 256kb latency 5ms" if gigabits else "noqueue"
        for n in self._holders:
            self._shell(f"tc qdisc replace dev v{n} root {queue}")
            self._shell(f"tc qdisc replace dev eth0 root {queue}", n)

    def received(self, node: Node) -> float:
        """The gigabytes that the node's machine has received."""
        shown = subprocess.check_output(["ip", "-j", "-s", "link", "show", node.rack.replace("rack-", "v")])
        return json.loads(shown)[0]["stats64"]["tx"]["bytes"] / 1e9

    def _enter(self, machine: int) -> list[str]:
        return ["nsenter", "-t", str(self._holders[machine].pid), "-n"]

    def _shell(self, line: str, machine: int = 0) -> None:
        subprocess.run([*(self._enter(machine) if machine else []), "sh", "-ec", line], check=True)
