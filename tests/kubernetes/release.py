"""The chart, installed under the name `quorate`, as its operator and its clients see it."""

import base64
import json
import time

from control_plane import CHART, HERE, NAMESPACE, certify, helm
from harness import Bench, wait_until
from names import DOMAIN

NODES, GATEWAYS = f"quorate-node.{DOMAIN}:7000", f"quorate-gateway.{DOMAIN}:6379"
APPS = f"/apis/apps/v1/namespaces/{NAMESPACE}"
PATIENCE = 180


class Load(Bench):
    """A checked load that looks names up as a pod does. Its pipelines let it keep its rate on a slow machine."""

    def __init__(self, address, folder, env, timeout):
        self.wrapper = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$0" /etc/resolv.conf && exec "$@"',
            folder / "resolv.conf",
        ]
        super().__init__(
            [address], folder, env, rate=200, keys=1000, connections=6, pipeline=100, timeout=timeout
        )

    def spawn(self, command, env=None, **options):
        super().spawn([*self.wrapper, *command], env, **options)


class Release:
    def __init__(self, api, kubelet, cleanup):
        self.api, self.kubelet, self.cleanup, self.access = api, kubelet, cleanup, {}

    def helm(self, *words, **values):
        return helm(self.api.folder, *words, values=values)

    def try_apply(self, *flags, **values):
        return self.helm(
            "upgrade", "--install", "--reset-then-reuse-values", "quorate", CHART, *flags, **values
        )

    def apply(self, *flags, **values):
        done = self.try_apply(*flags, **values)
        assert done.returncode == 0, (done.stderr, self.kubelet.errors, self.kubelet.crashes)

    def install(self, **values):
        self.apply(**{"shards": 1, "spares": 0, "gateways": {"count": 1}} | values)
        self.wait_settled()

    def add_secret(self, name, texts):
        self.api.call("POST", f"{HERE}/secrets", {"metadata": {"name": name}, "stringData": texts})
        return name

    def add_certificate(self):
        """It has the names that the manual asks for."""
        names = ",".join(
            f"DNS:{name}.{DOMAIN}" for name in ("*.quorate-node", "quorate-node", "quorate-gateway")
        )
        certificate, key = certify(self.api.folder / "quorate", names)
        files = {"CA": certificate, "CERT": certificate, "KEY": key}
        self.access = {f"QUORATE_TLS_{kind}_FILE": str(path) for kind, path in files.items()}
        return self.add_secret(
            "tls", dict(zip(("ca.crt", "tls.crt", "tls.key"), (path.read_text() for path in files.values())))
        )

    def load(self, address, timeout=20):
        password = self.api.call("GET", f"{HERE}/secrets/quorate-auth")["data"]["password"]
        load = Load(
            address,
            self.api.folder,
            self.access | {"QUORATE_PASSWORD": base64.b64decode(password).decode().strip()},
            timeout,
        )
        self.cleanup.callback(load.close)
        load.wait_running()
        return load

    def pods(self, component):
        return [
            pod for name, pod in sorted(self.kubelet.pods.items()) if name.startswith(f"quorate-{component}-")
        ]

    def try_tool(self, subcommand, *words):
        pod = self.wait(lambda: next((pod for pod in self.pods("node") if pod.process), None), "a pod")
        return pod.execute("quorate", subcommand, f"{pod.name}.{NODES}", *words)

    def try_status(self):
        status, output = self.try_tool("status", "--json")
        return status in (0, 3) and json.loads(output)

    def tool(self, subcommand, *words):
        status, output = self.try_tool(subcommand, *words)
        assert status == 0, output
        return output

    def status(self):
        return self.wait(self.try_status, "the status")

    def wait(self, condition, what):
        def checked():
            assert not self.kubelet.errors + self.kubelet.crashes, "\n".join(
                self.kubelet.errors + self.kubelet.crashes
            )
            return condition() or time.sleep(0.2)

        try:
            return wait_until(checked, what, PATIENCE)
        except AssertionError:
            for pod in self.pods("node") + self.pods("gateway"):
                print(pod.name, pod.sandbox.address, pod.probe("readinessProbe"))
            raise

    def rolled_out(self, path):
        found = self.api.call("GET", f"{APPS}/{path}")
        counts = {found["status"].get(count) for count in ("replicas", "updatedReplicas", "readyReplicas")}
        return (
            counts == {found["spec"]["replicas"]}
            and found["status"]["observedGeneration"] == found["metadata"]["generation"]
        )

    def job_succeeded(self):
        creating = "labelSelector=app.kubernetes.io/component=create"
        jobs = self.api.call("GET", f"/apis/batch/v1/namespaces/{NAMESPACE}/jobs?{creating}")["items"]
        return [job["status"].get("succeeded") for job in jobs] == [1]

    def wait_settled(self):
        self.wait(self.job_succeeded, "the job")
        self.wait(lambda: self.rolled_out("statefulsets/quorate-node"), "the nodes")
        self.wait(lambda: self.rolled_out("deployments/quorate-gateway"), "the gateways")
        self.wait(lambda: self.kubelet.names.proxies, "the gateways' Service")

    def wait_replaced(self, old):
        """Returns the pod's next life."""
        return self.wait(
            lambda: (new := self.kubelet.pods.get(old.name)) is not old and new, f"a new {old.name}"
        )

    def wait_ready(self, pod):
        self.wait(lambda: pod.probe("readinessProbe")[0] == 200, f"{pod.name} to be ready")
