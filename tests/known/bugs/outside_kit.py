"""The Helm chart under a real etcd, API server, controller manager and scheduler, and a Valkey server to compare with.

KUBE_BIN is the folder of helm, etcd and kube-*. QUORATE_CHART names the chart, by default that of the checkout that NODE_PATH is in.
The kubelets' stand-in runs no container: it reports a bound pod as ready, and lets a deleted one go.
"""

import contextlib
import http.client
import json
import os
import secrets
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from kit import C, ask, until

ZONE, HERE = "topology.kubernetes.io/zone", "/api/v1/namespaces/store"
CONTROLLERS = (
    "statefulset,deployment,replicaset,job,disruption,serviceaccount,garbagecollector,persistentvolume-binder,"
    "pvc-protection"
)


@contextlib.contextmanager
def valkey(port=6400):
    with tempfile.TemporaryDirectory() as folder:
        server = subprocess.Popen(
            [
                Path(os.environ["VALKEY_BIN"], "valkey-server"),
                "--port",
                str(port),
                "--bind",
                "127.0.0.1",
                "--save",
                "",
            ],
            cwd=folder,
            stdout=subprocess.DEVNULL,
        )
        try:
            assert until(lambda: ask(port, "PING") == "PONG", 20)
            yield C(port, 60)
        finally:
            server.kill()
            server.wait()


class Kubernetes:
    """Six machines in three zones, with volumes that stay in their zone."""

    def __enter__(self):
        self.bin = Path(os.environ["KUBE_BIN"])
        self.chart = (
            os.environ.get("QUORATE_CHART")
            or Path(os.environ["NODE_PATH"]).parents[2] / "packaging/helm/quorate"
        )
        self.scratch = tempfile.TemporaryDirectory()
        self.root, self.processes, self.token = Path(self.scratch.name), [], secrets.token_hex()
        self.zones, self.dead, self.on = {}, set(), True
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *error):
        self.on = False
        for process in self.processes:
            process.kill()
            process.wait()
        self.scratch.cleanup()

    def run(self, program, **options):
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        self.processes.append(
            subprocess.Popen(
                [self.bin / program, *flags],
                env={"GOMAXPROCS": "2"},
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )

    def start(self):
        crt, key, config, tokens = (
            self.root / name for name in ("api.crt", "api.key", "kubeconfig", "tokens")
        )
        subprocess.run(["ip", "address", "add", "10.96.0.1", "dev", "lo"], check=True)
        subprocess.run(
            [
                *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=api".split(),
                "-addext",
                "subjectAltName=IP:10.96.0.1",
                "-keyout",
                key,
                "-out",
                crt,
            ],
            check=True,
            capture_output=True,
        )
        self.tls = ssl.create_default_context(cafile=crt)
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        config.write_text(
            json.dumps(
                {
                    "clusters": [
                        {
                            "name": "k",
                            "cluster": {
                                "server": "https://10.96.0.1:6443",
                                "certificate-authority": str(crt),
                            },
                        }
                    ],
                    "users": [{"name": "k", "user": {"token": self.token}}],
                    "contexts": [{"name": "k", "context": {"cluster": "k", "user": "k"}}],
                    "current-context": "k",
                }
            )
        )
        etcd = "http://127.0.0.1:2379"
        self.run("etcd", data_dir=self.root / "etcd", listen_client_urls=etcd, advertise_client_urls=etcd)
        self.run(
            "kube-apiserver",
            etcd_servers=etcd,
            bind_address="10.96.0.1",
            advertise_address="10.96.0.1",
            tls_cert_file=crt,
            tls_private_key_file=key,
            token_auth_file=tokens,
            authorization_mode="RBAC",
            service_account_issuer="k",
            service_account_key_file=crt,
            service_account_signing_key_file=key,
            service_cluster_ip_range="10.96.0.0/24",
            disable_admission_plugins="TaintNodesByCondition",
        )
        assert self.until(lambda: self.call("GET", "/api/v1/namespaces/default"), 90), "no API server"
        member = {"kubeconfig": config, "leader_elect": "false", "secure_port": 0}
        self.run("kube-scheduler", **member)
        self.run("kube-controller-manager", **member, controllers=CONTROLLERS)
        self.call("POST", "/api/v1/namespaces", {"metadata": {"name": "store"}})
        self.call(
            "POST",
            "/apis/storage.k8s.io/v1/storageclasses",
            {
                "metadata": {
                    "name": "zonal",
                    "annotations": {"storageclass.kubernetes.io/is-default-class": "true"},
                },
                "provisioner": "example.com/zonal",
                "volumeBindingMode": "WaitForFirstConsumer",
                "allowVolumeExpansion": True,
            },
        )
        for zone in "abc":
            for number in 1, 2:
                self.add_machine(f"{zone}{number}", zone)
        assert self.until(lambda: self.call("GET", f"{HERE}/serviceaccounts/default"), 60), "no controllers"
        threading.Thread(target=self.stand_in, daemon=True).start()

    def call(self, method, path, body=None):
        with contextlib.closing(
            http.client.HTTPSConnection("10.96.0.1", 6443, timeout=30, context=self.tls)
        ) as link:
            kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
            link.request(
                method,
                path,
                body and json.dumps(body),
                {"Authorization": f"Bearer {self.token}", "Content-Type": kind},
            )
            reply = link.getresponse()
            if reply.status >= 300:
                raise OSError(reply.status, reply.read().decode())
            return json.load(reply)

    @staticmethod
    def until(test, seconds):
        return until(lambda: time.sleep(0.3) or test(), seconds)

    def add_machine(self, name, zone, taints=()):
        self.zones[name] = zone
        self.call(
            "POST",
            "/api/v1/nodes",
            {
                "metadata": {"name": name, "labels": {ZONE: zone, "kubernetes.io/hostname": name}},
                "spec": {"taints": list(taints)},
                "status": {"capacity": {"cpu": "32", "memory": "128Gi", "pods": "100"}},
            },
        )

    def kill_machine(self, name):
        """Its kubelet falls silent, and it gets the taints of an unreachable machine. Its pods are deleted, as Kubernetes does after five minutes."""
        self.dead.add(name)
        taints = [
            {"key": "node.kubernetes.io/unreachable", "effect": effect}
            for effect in ("NoSchedule", "NoExecute")
        ]
        self.call("PATCH", f"/api/v1/nodes/{name}", {"spec": {"taints": taints}})
        for pod, about in self.pods().items():
            if about["spec"].get("nodeName") == name:
                self.call("DELETE", f"{HERE}/pods/{pod}")

    def stand_in(self):
        while self.on:
            time.sleep(0.4)
            with contextlib.suppress(OSError, http.client.HTTPException):
                for claim in self.call("GET", f"{HERE}/persistentvolumeclaims")["items"]:
                    with contextlib.suppress(OSError):
                        self.provide(claim["metadata"], claim["spec"])
                for pod in self.call("GET", f"{HERE}/pods")["items"]:
                    about, machine = pod["metadata"], pod["spec"].get("nodeName")
                    if not machine or machine in self.dead:
                        continue
                    if "deletionTimestamp" in about:
                        self.call(
                            "DELETE",
                            f"{HERE}/pods/{about['name']}",
                            {"gracePeriodSeconds": 0, "preconditions": {"uid": about["uid"]}},
                        )
                    elif pod["status"]["phase"] == "Pending":
                        ready = {
                            "type": "Ready",
                            "status": "True",
                            "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()),
                        }
                        self.call(
                            "PATCH",
                            f"{HERE}/pods/{about['name']}/status",
                            {"status": {"phase": "Running", "conditions": [ready]}},
                        )

    def provide(self, about, spec):
        machine = about.get("annotations", {}).get("volume.kubernetes.io/selected-node")
        if machine and not spec.get("volumeName"):
            in_zone = {"matchExpressions": [{"key": ZONE, "operator": "In", "values": [self.zones[machine]]}]}
            self.call(
                "POST",
                "/api/v1/persistentvolumes",
                {
                    "metadata": {"name": f"v-{about['uid']}"},
                    "spec": {
                        "capacity": spec["resources"]["requests"],
                        "accessModes": spec["accessModes"],
                        "storageClassName": "zonal",
                        "claimRef": {"namespace": "store", "name": about["name"], "uid": about["uid"]},
                        "local": {"path": f"/{about['uid']}"},
                        "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}},
                    },
                },
            )

    def helm(self, *words):
        done = subprocess.run(
            [self.bin / "helm", *words, "-n", "store"],
            env={"HOME": self.root, "KUBECONFIG": self.root / "kubeconfig"},
            capture_output=True,
            text=True,
        )
        return done.returncode, done.stderr.strip()

    def try_upgrade(self, values="replicas=2"):
        return self.helm(
            "upgrade", "--install", "quorate", self.chart, "--reset-then-reuse-values", "--set", values
        )

    def upgrade(self, nodes, *values):
        done = self.try_upgrade(*values)
        assert done[0] == 0, done
        assert self.until(lambda: len(self.running()) == len(self.pods()) == nodes, 90), (
            "the pods did not start"
        )

    def wanted(self):
        return self.call("GET", "/apis/apps/v1/namespaces/store/statefulsets/quorate-node")["spec"]

    def pods(self):
        return {
            p["metadata"]["name"]: p
            for p in self.call("GET", f"{HERE}/pods?labelSelector=app.kubernetes.io/component=node")["items"]
        }

    def running(self):
        return {
            name: p
            for name, p in self.pods().items()
            if p["status"]["phase"] == "Running" and "deletionTimestamp" not in p["metadata"]
        }

    def in_zone(self, zone):
        return sorted(name for name, p in self.running().items() if self.zones[p["spec"]["nodeName"]] == zone)

    def replace(self, names, seconds=30):
        """Deletes those pods. Returns what the scheduler says of each whose successor does not run after that time."""
        old = {self.call("DELETE", f"{HERE}/pods/{name}")["metadata"]["uid"] for name in names}

        def missing():
            return set(names) - {
                name for name, p in self.running().items() if p["metadata"]["uid"] not in old
            }

        self.until(lambda: not missing(), seconds)
        return {
            name: self.pods()[name]["status"]["conditions"][0]["message"].split(" no new claims")[0]
            for name in missing()
        }
