"""Where Kubernetes's own scheduler puts the nodes' pods. No container runs."""

import collections

import pytest
from control_plane import HERE
from kubelet import MACHINES, ZONE


class Everything:
    def __contains__(self, name):
        return True


def zone_of(pod):
    return MACHINES[pod.spec["nodeName"]][ZONE]


@pytest.mark.parametrize("cause", ["a new zone", "a lost zone"])
def test_pods_start_evenly_and_restart_though_the_zones_have_become_uneven(release, cause):
    release.kubelet.held = Everything()
    release.apply(gateways={"count": 0})
    release.wait(lambda: len(release.pods("node")) == 12, "every pod to have a machine")
    pods = release.pods("node")
    assert list(collections.Counter(map(zone_of, pods)).values()) == [4] * 3
    if cause == "a new zone":
        metadata = {"name": "other", "labels": {ZONE: "zone-d", "kubernetes.io/hostname": "other"}}
        release.api.call("POST", "/api/v1/nodes", {"metadata": metadata, "spec": {"unschedulable": True}})
    else:
        for machine in "machine-a1", "machine-a2":
            release.api.call("PATCH", f"/api/v1/nodes/{machine}", {"spec": {"unschedulable": True}})
    release.api.call("DELETE", f"{HERE}/pods")
    for pod in pods:
        if cause == "a new zone" or zone_of(pod) != "zone-a":
            assert zone_of(release.wait_replaced(pod)) == zone_of(pod)
