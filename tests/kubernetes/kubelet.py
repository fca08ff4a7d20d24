"""Stands in for the kubelets of six machines in three zones, and for a provisioner of zonal volumes.

It restarts no container. One that exits unasked fails its pod, and is listed in `crashes`.
"""

import http.client
import signal
import threading
import time
import traceback

from control_plane import ADDRESS, HERE, NAMESPACE, Refused
from names import Names
from sandbox import Sandbox, make_bridge

ZONE, RACK = "topology.kubernetes.io/zone", "example.com/rack"
MACHINES = {
    f"machine-{zone}{rack}": {ZONE: f"zone-{zone}", RACK: f"r{rack}"} for zone in "abc" for rack in (1, 2)
}


def fetch(address, port, path, timeout=30):
    """The status and the body."""
    connection = http.client.HTTPConnection(address, port, timeout)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return None, str(error)
    finally:
        connection.close()


class Pod:
    """One life of a pod, from its binding to its deletion."""

    def __init__(self, api, pod, number):
        self.api, self.spec, self.metadata = api, pod["spec"], pod["metadata"]
        self.name, self.path = self.metadata["name"], f"{HERE}/pods/{self.metadata['name']}"
        (self.container,) = self.spec["containers"]
        self.sandbox = Sandbox(api, pod, number)
        self.deleted, self.kill_at = threading.Event(), float("inf")
        self.ended = threading.Event()
        self.process = self.crash = None

    def delete(self, grace):
        self.kill_at = min(self.kill_at, time.monotonic() + grace)
        self.deleted.set()

    def live(self, earlier, held):
        """`earlier` are the pods that had its volume."""
        try:
            self.sandbox.prepare()
            for pod in earlier:
                pod.ended.wait()
            while self.name in held and not self.deleted.wait(0.1):
                pass
            self.report("Pending")
            succeeded = all(map(self.run, [*self.spec.get("initContainers", []), self.container]))
        finally:
            self.sandbox.close()
            self.ended.set()
        self.report("Succeeded" if succeeded else "Failed")
        self.deleted.wait()
        self.call(
            "DELETE", self.path, {"gracePeriodSeconds": 0, "preconditions": {"uid": self.metadata["uid"]}}
        )

    def call(self, *request):
        try:
            self.api.call(*request)
        except Refused as refusal:
            gone = refusal.errno in (404, 409) or "metadata.uid" in refusal.strerror
            assert gone, refusal

    def report(self, phase, ready=False):
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": now}
        status = {"phase": phase, "podIP": self.sandbox.address, "conditions": [condition]}
        self.call(
            "PATCH", f"{self.path}/status", {"metadata": {"uid": self.metadata["uid"]}, "status": status}
        )

    def run(self, container):
        if self.deleted.is_set():
            return False
        self.process = self.sandbox.run(container)
        if container is self.container:
            self.report("Running")
        self.probe_until_stopped(container)
        if self.deleted.is_set():
            self.stop(container)
        elif self.process.wait_down() != 0 or (
            container is self.container and self.spec["restartPolicy"] == "Always"
        ):
            self.crash = f"{self.name} exited:\n{self.process.log()[-2000:]}"
        return self.process.wait_down() == 0

    def probe_until_stopped(self, container):
        due = {kind: 0 for kind in ("readinessProbe", "livenessProbe") if kind in container}
        failures, ready = dict.fromkeys(due, 0), False
        while not self.deleted.wait(0.1) and self.process.running:
            for kind in [kind for kind in due if time.monotonic() >= due[kind]]:
                probe = container[kind]
                due[kind] = time.monotonic() + probe["periodSeconds"]
                failures[kind] = 0 if self.probe(kind)[0] == 200 else failures[kind] + 1
                failed = failures[kind] >= probe["failureThreshold"]
                if kind == "livenessProbe":
                    assert not failed, f"{self.name} failed its liveness probe"
                elif failed if ready else failures[kind] == 0:
                    ready = not ready
                    self.report("Running", ready)

    def probe(self, kind):
        probe = self.container[kind]
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        request = probe["httpGet"]
        return fetch(self.sandbox.address, ports[request["port"]], request["path"], probe["timeoutSeconds"])

    def stop(self, container):
        def wait_within_grace(process):
            while process.running and time.monotonic() < self.kill_at:
                time.sleep(0.02)

        if hook := container.get("lifecycle"):
            wait_within_grace(self.sandbox.run(container, hook["preStop"]["exec"]["command"]))
        if time.monotonic() < self.kill_at:
            self.process.signal(signal.SIGTERM)
            wait_within_grace(self.process)
        self.process.kill()

    def execute(self, *command):
        """As `kubectl exec` does. Returns the exit status and the output."""
        process = self.sandbox.run(self.container, command)
        return process.wait_down(180), process.log()


class Kubelet:
    def __init__(self, api):
        self.api, self.names = api, Names()
        self.lives, self.threads, self.errors = {}, [], []
        self.held = set()  # New pods of these names stay pending, as if their volumes did not attach.
        self.closing, self.lock = False, threading.Lock()

    def start(self):
        make_bridge()
        (self.api.folder / "resolv.conf").write_text(f"nameserver {ADDRESS}\n")
        room = {"cpu": "16", "memory": "64Gi", "pods": "100"}
        for name, labels in MACHINES.items():
            metadata = {"name": name, "labels": labels | {"kubernetes.io/hostname": name}}
            self.api.call("POST", "/api/v1/nodes", {"metadata": metadata, "status": {"capacity": room}})
        default = {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        zonal = {"metadata": default, "provisioner": "test", "volumeBindingMode": "WaitForFirstConsumer"}
        self.api.call(
            "POST", "/apis/storage.k8s.io/v1/storageclasses", zonal | {"allowVolumeExpansion": True}
        )
        for work in (
            self.follow_pods,
            self.provide_volumes,
            self.names.serve,
            lambda: self.names.follow(self.api),
        ):
            self.in_background(work)

    def close(self):
        with self.lock:
            self.closing = True
        for pod in self.lives.values():
            pod.delete(0)
        for thread in self.threads:
            thread.join()
        self.names.socket.close()

    @property
    def pods(self):
        """The latest life of each name, unless that has been deleted."""
        return {pod.name: pod for pod in list(self.lives.values()) if not pod.deleted.is_set()}

    @property
    def crashes(self):
        return [pod.crash for pod in list(self.lives.values()) if pod.crash]

    def in_background(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                if not self.closing:
                    self.errors.append(traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def follow_pods(self):
        for pod, exists in self.api.watch(f"{HERE}/pods"):
            uid, grace = pod["metadata"]["uid"], pod["metadata"].get("deletionGracePeriodSeconds")
            with self.lock:
                if self.closing or "nodeName" not in pod["spec"]:
                    continue
                if uid not in self.lives:
                    new = Pod(self.api, pod, len(self.lives) + 1)
                    earlier = [each for each in self.lives.values() if each.name == new.name]
                    self.lives[uid] = new
                    self.threads.append(self.in_background(new.live, earlier, self.held))
                if grace is not None or not exists:
                    self.lives[uid].delete(grace if exists else 0)

    def provide_volumes(self):
        provided = set()
        for claim, _ in self.api.watch(f"{HERE}/persistentvolumeclaims"):
            name, uid = claim["metadata"]["name"], claim["metadata"]["uid"]
            machine = claim["metadata"].get("annotations", {}).get("volume.kubernetes.io/selected-node")
            if not machine or uid in provided:
                continue
            provided.add(uid)
            in_zone = {"key": ZONE, "operator": "In", "values": [MACHINES[machine][ZONE]]}
            spec = {
                "capacity": claim["spec"]["resources"]["requests"],
                "accessModes": claim["spec"]["accessModes"],
                "storageClassName": "zonal",
                "claimRef": {"namespace": NAMESPACE, "name": name, "uid": uid},
                "local": {"path": f"/volume-{uid}"},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [in_zone]}]}},
            }
            self.api.call(
                "POST", "/api/v1/persistentvolumes", {"metadata": {"name": f"volume-{uid}"}, "spec": spec}
            )
