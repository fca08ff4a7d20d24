"""A real etcd, API server, controller manager and scheduler. Start them in a private network."""

import http.client
import json
import secrets
import ssl
import subprocess
from pathlib import Path

from harness import wait_until
from harness.process import Process

ROOT = Path(__file__).parents[2]
PROGRAMS = ROOT / "build-kubernetes" / "bin"
CHART = ROOT / "packaging" / "helm" / "quorate"
NAMESPACE = "store"
HERE = f"/api/v1/namespaces/{NAMESPACE}"
ADDRESS, PORT = "10.96.0.1", 6443  # On the loopback device.
CONTROLLERS = (
    "statefulset,deployment,replicaset,job,endpointslice,disruption,serviceaccount,garbagecollector,"
    "persistentvolume-binder,pvc-protection,root-ca-cert-publisher"
)


def certify(stem, names):
    """Makes STEM.crt, which is its own authority, and STEM.key."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj /CN=test"
    files = ["-keyout", f"{stem}.key", "-out", f"{stem}.crt", "-addext", f"subjectAltName={names}"]
    subprocess.run([*new.split(), *files], check=True, capture_output=True)
    return Path(f"{stem}.crt"), Path(f"{stem}.key")


def helm(folder, *words, values=None):
    """It knows of no cluster but that in `folder`."""
    return subprocess.run(
        [PROGRAMS / "helm", *words, "--namespace", NAMESPACE, *(["--values", "-"] if values else [])],
        input=json.dumps(values),
        env={"HOME": folder, "KUBECONFIG": folder / "kubeconfig"},
        capture_output=True,
        text=True,
    )


class Refused(OSError):
    """Its errno is the status of the API server's response."""


class ControlPlane:
    def __init__(self, folder):
        self.folder, self.processes, self.token = folder, [], secrets.token_hex()
        self.certificate, self.key = certify(folder / "api", f"IP:{ADDRESS}")
        self.tls = ssl.create_default_context(cafile=self.certificate)

    def start(self):
        subprocess.run(["ip", "address", "add", ADDRESS, "dev", "lo"], check=True)
        tokens, config = self.folder / "tokens", self.folder / "kubeconfig"
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        server = {"server": f"https://{ADDRESS}:{PORT}", "certificate-authority": str(self.certificate)}
        parts = {"cluster": server, "user": {"token": self.token}, "context": {"cluster": "it", "user": "it"}}
        lists = {f"{kind}s": [{"name": "it", kind: part}] for kind, part in parts.items()}
        config.touch(0o600)
        config.write_text(json.dumps(lists | {"current-context": "it"}))
        etcd = "http://127.0.0.1:2379"
        self.run("etcd", data_dir=self.folder / "etcd", listen_client_urls=etcd, advertise_client_urls=etcd)
        self.run(
            "kube-apiserver",
            etcd_servers=etcd,
            bind_address=ADDRESS,
            advertise_address=ADDRESS,
            secure_port=PORT,
            tls_cert_file=self.certificate,
            tls_private_key_file=self.key,
            token_auth_file=tokens,
            authorization_mode="RBAC",
            service_account_issuer="test",
            service_account_key_file=self.certificate,
            service_account_signing_key_file=self.key,
            service_cluster_ip_range="10.96.0.0/24",
            disable_admission_plugins="TaintNodesByCondition",
            feature_gates="PodTopologyLabelsAdmission=true",
        )
        wait_until(lambda: self.open("GET", "/readyz").read() == b"ok", "the API server", 180)
        member = {"kubeconfig": config, "leader_elect": "false", "secure_port": 0}
        self.run("kube-scheduler", **member)
        self.run("kube-controller-manager", **member, controllers=CONTROLLERS, root_ca_file=self.certificate)
        strictest = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.call("POST", "/api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": strictest}})
        wait_until(lambda: self.call("GET", f"{HERE}/serviceaccounts/default"), "the controllers")
        wait_until(lambda: self.call("GET", f"{HERE}/configmaps/kube-root-ca.crt"), "the controllers")

    def run(self, program, **options):
        self.processes.append(Process(self.folder / f"{program}.log"))
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        self.processes[-1].spawn(["env", "-i", "GOMAXPROCS=2", "GOGC=400", PROGRAMS / program, *flags])

    def close(self):
        for process in reversed(self.processes):
            process.kill()

    def open(self, method, path, body=None, timeout=90):
        connection = http.client.HTTPSConnection(ADDRESS, PORT, timeout=timeout, context=self.tls)
        kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": kind, "Connection": "close"}
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        if response.status >= 300:
            raise Refused(response.status, response.read().decode())
        return response

    def call(self, method, path, body=None):
        return json.load(self.open(method, path, body))

    def watch(self, path):
        """Yields each object and whether it still exists, at first and after each change."""
        for line in self.open("GET", f"{path}?watch=1&resourceVersion=0", timeout=None):
            event = json.loads(line)
            yield event["object"], event["type"] != "DELETED"
        raise ConnectionError(f"the watch of {path} ended")
