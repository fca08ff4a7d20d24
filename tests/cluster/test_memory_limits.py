"""No limit falls below its use unless an operator insists."""

import contextlib
import os

import pytest
from harness import wait_until
from harness.node import automatic_maxmemory

MACHINE = 192 << 20


def limit(node):
    return int(node.info()["maxmemory"])


def control_group(folder, size):
    (folder / "groups/memory").mkdir(parents=True)
    for name in "memory.max", "memory/memory.limit_in_bytes":
        (folder / "groups" / name).write_text(str(size))
    return folder / "groups"


@pytest.mark.slow
@pytest.mark.parametrize("replicas", [0, 2])
def test_a_new_neighbour_does_not_take_memory_that_is_in_use(make_cluster, with_mount, folder, replicas):
    groups = control_group(folder, MACHINE)
    cluster = make_cluster(shards=1, replicas=replicas, start=False)

    def start(nodes):
        for node in nodes:
            node.wrapper = with_mount(f"--bind {groups} /sys/fs/cgroup")
        cluster.start(nodes)

    # Each line stands for a process of the node's own name.
    for path in groups, groups / "memory":
        (path / "cgroup.procs").write_text("self\n" * 6)
    old = list(cluster.nodes)
    start(old)
    cluster.create(1, replicas)
    before = MACHINE // len(old) // 100 * 50
    wait_until(lambda: all(limit(node) == before for node in old), "the nodes to share")
    with cluster.primary().connect() as client:
        while int(cluster.primary().info()["used_memory"]) < before * 0.86:
            assert client.call("SET", client.call("DBSIZE"), "x" * 200_000) == "OK"

    new = [cluster.add_node(node.rack, start=False) for node in old]
    start(new)
    wait_until(lambda: all(limit(node) < before * 0.6 for node in new), "the new nodes to share")
    wait_until(
        lambda: "keeps an earlier maxmemory" in cluster.run("status", cluster.address, check=False).stdout
    )
    assert cluster.call("SET", "more", 1) == "OK" and limit(cluster.primary()) == before

    cluster.stop()
    start(cluster.nodes)
    cluster.wait_healthy()
    assert cluster.call("SET", "more", 2) == "OK" and limit(cluster.primary()) <= before
    if replicas:
        first = cluster.primary()
        first.kill()
        cluster.wait_for_heir(0, first)
        assert cluster.call("SET", "more", 3) == "OK"
    wait_until(lambda: cluster.primary().call("FLUSHALL") == "OK")
    wait_until(lambda: limit(cluster.primary()) < before * 0.7, "the limit to fall once the data fits")


@pytest.mark.parametrize(("share", "percent"), [(3583 << 20, 50), (3584 << 20, 80)])
def test_data_may_take_most_of_a_large_share(make_cluster, with_mount, folder, share, percent):
    cluster = make_cluster(shards=1, replicas=0, start=False)
    cluster.nodes[0].wrapper = with_mount(f"--bind {control_group(folder, share)} /sys/fs/cgroup")
    cluster.start()
    cluster.create(1, 0)
    wait_until(lambda: limit(cluster.nodes[0]) == share // 100 * percent, "the limit")


def test_a_tool_in_a_nodes_container_takes_no_share(make_cluster, with_mount, folder):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, node, groups = cluster.add_gateway(), cluster.nodes[1], control_group(folder, MACHINE)
    (groups / "memory/cgroup.procs").write_text(f"self\n{gateway.pid}\n")
    node.wrapper = with_mount(f"--bind {groups} /sys/fs/cgroup")
    node.restart()
    cluster.wait_healthy()
    assert limit(node) == MACHINE // 100 * 50


def test_clusters_on_one_machine_share_its_memory(make_cluster):
    first = make_cluster(shards=2, replicas=0)
    second = make_cluster(shards=1, replicas=0, ring_folder=first.ring_folder)
    fixed = make_cluster(shards=1, replicas=0, ring_folder=first.ring_folder, maxmemory="40%")
    wait_until(
        lambda: all(limit(node) <= automatic_maxmemory(4) for node in first.nodes + second.nodes),
        "four shares",
    )
    among_four = limit(first.nodes[0])
    for cluster in first, second, fixed:
        wait_until(lambda c=cluster: "Nothing is wrong" in c.run("status", c.address, check=False).stdout)
    second.kill()
    fixed.stop()
    wait_until(lambda: all(limit(node) > among_four * 1.9 for node in first.nodes), "the memory to come back")


def test_set_lowers_no_limit_below_its_use_unless_forced(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    assert cluster.call("SET", cluster.key(1), "x" * 5_000_000) == "OK"
    address = cluster.primary(0).address
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            assert stack.enter_context(cluster.primary(1).connect()).call("PING") == "PONG"
        for name, value in [("maxmemory", 24), ("maxmemory", "4mb"), ("maxclients", 15)]:
            done = cluster.run("set", address, name, value, check=False)
            assert done.returncode != 0 and "below what is in use" in done.stderr
    assert cluster.call("SET", cluster.key(1, "more"), 1) == "OK"
    assert "No setting" in cluster.run("set", address).stdout

    cluster.run("set", address, "maxmemory", "4mb", "--force")
    assert cluster.call("SET", cluster.key(1, "more"), 1).code == "OOM"
    cluster.run("set", address, "maxmemory", "4500kb")  # Higher is never worse.
    cluster.run("set", address, "maxmemory", "--reset")
    assert cluster.call("SET", cluster.key(1, "more"), 1) == "OK"


def overwrite(path, text):
    """In place and at one stroke, since the file is mounted and is being read."""
    with path.open("r+") as file:
        file.write(text.ljust(100) + "\n")


@pytest.mark.parametrize("role", ["primary", "replica"])
@pytest.mark.parametrize("bound", ["machine", "control group"])
def test_a_shard_stops_growing_before_memory_runs_out(make_cluster, with_mount, folder, role, bound):
    """Other programs take the memory, which no count of nodes can see."""
    cluster = make_cluster(shards=1, start=False, evictable_keys="cache:*")
    gauges = {}
    for node in cluster.nodes:
        own = folder / f"kernel-{node.port}"
        (own / "memory").mkdir(parents=True)
        for name in "memory.max", "memory/memory.limit_in_bytes":
            (own / name).write_text(str(4 << 30))
        for name in "memory.stat", "memory/memory.stat":
            (own / name).write_text(f"inactive_file {1 << 30}\ntotal_inactive_file {1 << 30}\n")
        gauges[node] = own / "memory.current"
        gauges[node].touch()
        os.link(gauges[node], own / "memory/memory.usage_in_bytes")
        mount = f"{gauges[node]} /proc/meminfo" if bound == "machine" else f"{own} /sys/fs/cgroup"
        node.wrapper = with_mount(f"--bind {mount}")

    def leave(node, megabytes):
        used = (5 << 30) - (megabytes << 20)
        overwrite(gauges[node], f"MemAvailable: {megabytes << 10} kB" if bound == "machine" else str(used))

    for node in cluster.nodes:
        leave(node, 2000)
    cluster.start()
    cluster.create(1, 2)
    assert cluster.call("SET", "cache:1", 1, "EX", 1000) == cluster.call("SET", "old", 1) == "OK"

    tight = cluster.primary() if role == "primary" else cluster.replicas()[0]
    leave(tight, 100)
    wait_until(lambda: "running out of memory" in str(cluster.primary().call("SET", "new", 1)), "a refusal")
    assert cluster.primary().call("DEL", "old") == 1 and cluster.primary().call("GET", "cache:1") == "1"
    wait_until(lambda: "running out of memory" in cluster.run("status", cluster.address, check=False).stdout)
    leave(tight, 2000)
    wait_until(lambda: cluster.primary().call("SET", "new", 2) == "OK", "writes to resume")
