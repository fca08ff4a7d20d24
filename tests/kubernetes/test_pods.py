"""The chart's pods under Kubernetes's own controllers, with a checked load."""

import signal

import pytest
from control_plane import HERE, NAMESPACE, Refused
from harness import wait_until
from harness.process import signal_at_once
from kubelet import MACHINES, RACK, ZONE, fetch
from release import APPS, GATEWAYS, NODES, PATIENCE


def by_pod(status):
    return {node["address"].split(".")[0]: node for node in status["nodes"] if not node["failed"]}


def finish_with_no_error(loads):
    assert [load.finish()["errors_by_cause"] for load in loads] == [{}] * len(loads)


def test_a_rolling_update_with_client_certificates_and_slow_names_costs_no_error(release):
    tls = {"secret": release.add_certificate(), "clientCertificates": True}
    users = release.add_secret("users", {"users.acl": "user trips on >word ~trip:* +@all\n"})
    release.apply(
        "--wait",
        "--wait-for-jobs",
        shards=1,
        spares=1,
        gateways={"count": 1},
        tls=tls,
        auth={"usersSecret": users},
    )
    release.wait_settled()
    for pod in release.pods("node") + release.pods("gateway"):
        port = int(pod.metadata["annotations"]["prometheus.io/port"])
        assert pod.probe("livenessProbe")[0] == fetch(pod.sandbox.address, port, "/metrics")[0] == 200

    assert release.pods("node")[0].execute("quorate", "status", NODES)[0] == 0
    old, cluster = release.pods("node"), release.status()["cluster"]
    loads = [release.load(NODES), release.load(GATEWAYS)]
    release.kubelet.names.delay = 0.6
    release.apply(nodes={"settings": {"maxclients": 1_000_000}})
    release.wait_settled()
    assert [pod.process.wait_down() for pod in old] == [0] * 4
    finish_with_no_error(loads)
    assert release.status()["cluster"] == cluster


@pytest.mark.parametrize("how", ["deleted", "killed at once", "killed in turn"])
def test_all_pods_go_and_one_stays_pending(release, how):
    release.install(
        shards=3,
        spares=int(how == "deleted"),
        nodes={"settings": {"restart-wait": "3s", "restart-without-silent": "yes"}},
    )
    before, old, (gateway,) = release.status(), release.pods("node"), release.pods("gateway")
    loads = [release.load(address, timeout=3) for address in (NODES, GATEWAYS)]
    held = next(pod for pod in old if by_pod(before)[pod.name]["role"] == "primary")
    shard = by_pod(before)[held.name]["shard"]
    release.kubelet.held.add(held.name)
    if how == "killed in turn":
        replica = [pod for pod in old if by_pod(before)[pod.name]["shard"] == shard and pod is not held][-1]
        replica.process.signal(signal.SIGSTOP)
        release.wait(lambda: len(release.status()["shards"][shard]["in_sync"]) < 3, "it to be dropped")
    if how != "deleted":
        signal_at_once([pod.process.first for pod in old], signal.SIGSTOP)
    release.api.call("DELETE", f"{HERE}/pods", None if how == "deleted" else {"gracePeriodSeconds": 0})

    def serves():
        status = release.try_status()
        return status and status["state"] in ("ok", "degraded")

    for pod in old:
        pod.process.wait_down(PATIENCE)
        new = release.wait_replaced(pod)
        if pod is not held:
            release.wait(lambda new=new: new.probe("livenessProbe")[0] == 200, f"{new.name} to start")
    gateway.process.wait_down(PATIENCE)
    release.wait(serves, "every slot to be served")
    for load in loads:
        load.wait_served()
    release.apply()
    release.wait(release.job_succeeded, "the job's second run")
    for load in loads:
        load.finish()
    assert release.api.call("GET", held.path)["status"]["phase"] == "Pending"

    release.kubelet.held.clear()
    release.wait_ready(release.wait_replaced(held))
    release.wait_settled()
    assert release.status()["cluster"] == before["cluster"]


def test_stale_names_hold_an_update_back_and_cost_no_error(release):
    release.install()
    names, old, load = release.kubelet.names, release.pods("node"), release.load(GATEWAYS)
    names.stale, service = dict(names.current), NODES.split(":")[0]
    release.apply(nodes={"annotations": {"restarted": "yes"}})
    for number in 2, 1, 0:
        new = release.wait_replaced(old[number])
        release.wait(
            lambda new=new: "has not reached this node" in new.probe("readinessProbe")[1], "its reason"
        )
        assert all(pod.process.running for pod in old[:number])
        if number == 1:  # The Service's name gives two silent addresses, and then a live one.
            names.stale[service] = [pod.sandbox.address for pod in reversed(old)]
            release.apply(gateways={"count": 2})
            release.wait(lambda: release.rolled_out("deployments/quorate-gateway"), "a new gateway")
        names.stale[f"{new.name}.{service}"] = [new.sandbox.address]
    release.wait_settled()
    finish_with_no_error([load])


def test_every_volume_is_emptied_in_turn_as_fast_as_the_budget_allows(release):
    release.install()
    old, before = release.pods("node"), by_pod(release.status())
    for pod in old:  # Each claim lasts until its pod has gone.
        release.api.call("DELETE", f"{HERE}/persistentvolumeclaims/data-{pod.name}")
    loads = [release.load(NODES), release.load(GATEWAYS)]

    def evict(pod):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
        return release.api.call("POST", f"{pod.path}/eviction", eviction)

    release.kubelet.held.add(old[0].name)
    for pod in old:
        release.wait(lambda pod=pod: evict(pod), "the budget")
        if pod is old[0]:
            assert pod.process.wait_down() == 0
            with pytest.raises(Refused, match="disruption budget"):
                evict(old[1])
            release.kubelet.held.clear()
    for pod in old:
        release.wait_ready(release.wait_replaced(pod))
    finish_with_no_error(loads)
    assert all(node["id"] != before[name]["id"] for name, node in by_pod(release.status()).items())


def test_the_default_cluster_knows_its_places_and_its_memory_and_survives_a_new_install(release):
    values = {"topology": {"rackLabel": RACK}}
    release.apply(**values)
    release.wait_settled()
    release.wait(lambda: len(release.status()["nodes"]) == 12, "the news of every node")
    status, old = release.status(), release.pods("node")
    for pod in old:
        node, machine = by_pod(status)[pod.name], pod.spec["nodeName"]
        zone, rack = MACHINES[machine][ZONE], MACHINES[machine][RACK]
        assert (node["host"], node["zone"], node["rack"]) == (machine, zone, f"{zone}/{rack}")
        metrics = dict(
            line.rsplit(" ", 1) for line in fetch(pod.sandbox.address, 9100, "/metrics")[1].splitlines()
        )
        assert 1 << 29 < float(metrics["quorate_memory_limit_bytes"]) < 2 << 30
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    assert [len({zones[copy] for copy in shard["in_sync"]}) for shard in status["shards"]] == [3] * 3

    load = release.load(NODES, timeout=3)
    assert release.helm("uninstall", "quorate").returncode == 0
    assert [pod.process.wait_down() for pod in old] == [0] * 12
    release.apply(**values)
    release.wait_settled()
    load.finish()
    assert release.status()["cluster"] == status["cluster"]


def test_a_cluster_grows_and_shrinks_as_the_manual_says(release):
    release.install(topology={"from": "pod"})
    assert {node["zone"] for node in release.status()["nodes"]} == {"zone-a", "zone-b", "zone-c"}
    with pytest.raises(Refused, match="not found"):
        release.api.call("GET", f"/apis/rbac.authorization.k8s.io/v1/clusterroles/{NAMESPACE}:quorate-node")
    load = release.load(GATEWAYS)
    release.apply(shards=2)
    release.wait_settled()
    release.tool("reshard", "--shards", "2", "--yes")
    assert [shard["slot_count"] for shard in release.status()["shards"]] == [8192] * 2

    assert "must stay 2" in release.try_apply(replicas=3).stderr
    assert "cannot turn TLS on" in release.try_apply(tls={"secret": "tls"}).stderr
    assert "set shrinkTo=3" in release.try_apply(shards=1).stderr
    release.tool("reshard", "--shards", "1", "--yes")
    leaving = release.pods("node")[3:]
    for pod in leaving:
        release.tool("drain", "--node", f"{pod.name}.{NODES}")
    release.apply(shards=1, shrinkTo=3)
    assert [pod.process.wait_down() for pod in leaving] == [0] * 3
    release.wait_settled()
    release.wait(lambda: len(by_pod(release.status())) == 3, "the others to be FAIL")
    for pod in leaving:
        release.tool("forget", f"{pod.name}.{NODES}")
    finish_with_no_error([load])


def test_no_rollback_or_old_consent_removes_a_node_that_has_not_been_drained(release):
    release.install(shrinkTo=3)
    release.apply(shards=2)
    release.wait_settled()
    release.tool("reshard", "--shards", "2", "--yes")
    nodes = release.pods("node")

    def assert_stopped(change):
        assert change.returncode != 0 and "quorate-guard" in change.stderr
        guard = wait_until(lambda: next((pod for pod in release.pods("guard") if pod.crash), None))
        assert [f"{pod.name}." in guard.crash for pod in nodes] == [False] * 3 + [True] * 3
        assert release.pods("node") == nodes and "rollback to the deployed revision" in guard.crash
        guard.crash = None

    assert_stopped(release.try_apply(shards=1))
    assert_stopped(release.helm("rollback", "quorate", "1"))
    assert release.helm("rollback", "quorate", "2").returncode == 0
    release.apply(shards=2)
    release.tool("reshard", "--shards", "1", "--yes")
    for pod in nodes[3:]:
        release.tool("drain", "--node", f"{pod.name}.{NODES}")
    assert release.helm("rollback", "quorate", "1").returncode == 0, release.kubelet.crashes
    assert [pod.process.wait_down() for pod in nodes[3:]] == [0] * 3


def test_disks_and_memory_grow_as_the_manual_says(release):
    release.install()
    load, larger = release.load(GATEWAYS), {"memory": "4Gi", "disk": "16Gi"}
    assert "delete statefulset quorate-node --cascade=orphan" in release.try_apply(nodes=larger).stderr
    for pod in release.pods("node"):
        claim = {"spec": {"resources": {"requests": {"storage": "16Gi"}}}}
        release.api.call("PATCH", f"{HERE}/persistentvolumeclaims/data-{pod.name}", claim)
    release.api.call("DELETE", f"{APPS}/statefulsets/quorate-node", {"propagationPolicy": "Orphan"})
    release.wait(lambda: not release.api.call("GET", f"{APPS}/statefulsets")["items"], "its deletion")
    release.apply(nodes=larger)
    release.wait_settled()
    assert [pod.container["resources"]["limits"]["memory"] for pod in release.pods("node")] == ["4Gi"] * 3
    finish_with_no_error([load])


def test_gateways_are_replaced_with_no_wrong_answer(release):
    secret = release.add_secret("quorate-auth", {"password": "word\n", "cluster-secret": "s" * 32})
    release.install(auth={"secret": secret}, topology={"from": "nowhere"})
    (old,), nodes, load = release.pods("gateway"), release.pods("node"), release.load(GATEWAYS)
    release.apply(gateways={"settings": {"hold-time": 7.5}})
    assert old.process.wait_down(PATIENCE) == 0
    load.wait_served()
    assert all(cause.startswith("write in doubt") for cause in load.finish()["errors_by_cause"])
    assert release.pods("node") == nodes


def test_a_node_does_not_start_without_a_label_that_it_needs(release):
    release.apply(shards=1, spares=0, gateways={"count": 0}, topology={"rackLabel": "example.com/row"})
    wait_until(lambda: release.kubelet.crashes, "a pod to fail", PATIENCE)
    assert "the machine has no label example.com/row" in release.kubelet.crashes[0]
