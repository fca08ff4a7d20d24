"""Runs a pod's containers in namespaces. This machine's /usr and the program under test stand in for the image."""

import base64
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from control_plane import ADDRESS, HERE, PORT
from harness import QUORATE
from harness.process import Process

UNITS = {"Mi": 20, "Gi": 30}


def ip(*commands, wrapper=()):
    subprocess.run([*wrapper, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def make_bridge():
    ip(
        "link add pods address 02:00:00:00:00:01 type bridge",
        "address add 10.244.0.1/16 dev pods",
        "link set pods up",
        "route add 10.96.0.0/24 dev pods",
    )


class Container(Process):
    """Its command is the first process of a namespace, and gets the signals."""

    def __init__(self, log_path, wrapper, command):
        super().__init__(log_path)
        ours, theirs = os.pipe()
        self.spawn([*wrapper, "--info-fd", str(theirs), *command], pass_fds=[theirs])
        os.close(theirs)
        with open(ours) as info:
            self.first = json.load(info)["child-pid"]

    def signal(self, number):
        if self.running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.first, number)


class Sandbox:
    """A pod's network and volumes. Its address is new, and falls silent when it is closed."""

    def __init__(self, api, pod, number):
        self.api, self.pod, self.spec, self.containers = api, pod, pod["spec"], []
        self.address, self.link = f"10.244.1.{number}", f"pod{number}"
        self.folder = api.folder / f"{pod['metadata']['name']}.{number}"
        self.folder.mkdir()
        self.memory = Path(tempfile.mkdtemp(prefix="quorate-pod-", dir="/dev/shm"))
        hold = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self.holder = subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.enter = ["nsenter", "--net", "--target", str(self.holder.pid)]

    def prepare(self):
        ip(
            f"link add {self.link} type veth peer eth0 netns {self.holder.pid}",
            f"link set {self.link} master pods up",
        )
        inside = "link set lo up", "link set eth0 up", f"address add {self.address}/16 dev eth0"
        ip(*inside, "route add default via 10.244.0.1", wrapper=self.enter)
        self.volumes = {volume["name"]: self.make_volume(volume) for volume in self.spec["volumes"]}

    def close(self):
        for container in self.containers:
            container.kill()
        ip(f"link delete {self.link}")
        self.holder.communicate()
        shutil.rmtree(self.memory)

    def make_volume(self, volume):
        if claim := volume.get("persistentVolumeClaim"):
            claim = self.api.call("GET", f"{HERE}/persistentvolumeclaims/{claim['claimName']}")
            path = self.api.folder / claim["spec"]["volumeName"]
            (path / "lost+found").mkdir(0o700, parents=True, exist_ok=True)
        else:
            path = (self.memory if volume.get("emptyDir") == {"medium": "Memory"} else self.folder) / volume[
                "name"
            ]
            path.mkdir()
        for source in volume.get("projected", {"sources": [volume]})["sources"]:
            for name, text in self.files_of(source).items():
                (path / name).write_text(text)
        os.chown(path, 0, self.spec["securityContext"]["fsGroup"])
        path.chmod(0o2775)
        return path

    def files_of(self, source):
        if secret := source.get("secret"):
            data = self.api.call("GET", f"{HERE}/secrets/{secret['secretName']}")["data"]
            items = secret.get("items") or [{"key": key, "path": key} for key in data]
            return {item["path"]: base64.b64decode(data[item["key"]]).decode() for item in items}
        if token := source.get("serviceAccountToken"):
            path = f"{HERE}/serviceaccounts/{self.spec['serviceAccountName']}/token"
            return {token["path"]: self.api.call("POST", path, {"spec": {}})["status"]["token"]}
        if "configMap" in source:
            return self.api.call("GET", f"{HERE}/configmaps/{source['configMap']['name']}")["data"]
        return {}

    def environment(self, container):
        metadata = self.pod["metadata"]
        fields = {f"metadata.labels['{name}']": value for name, value in metadata["labels"].items()}
        fields |= {"metadata.name": metadata["name"], "spec.nodeName": self.spec["nodeName"]}
        return {
            each["name"]: fields.get(each["valueFrom"]["fieldRef"]["fieldPath"], "")
            if "valueFrom" in each
            else each["value"]
            for each in container["env"]
        } | {
            "PATH": "/image:/usr/bin",
            "KUBERNETES_SERVICE_HOST": ADDRESS,
            "KUBERNETES_SERVICE_PORT": str(PORT),
        }

    def mounts(self, container):
        """The control group's files show the memory limit, which nothing enforces."""
        group = self.folder / f"{container['name']}.group"
        if not group.exists():
            limit = container["resources"]["limits"]["memory"]
            group.mkdir()
            (group / "memory.max").write_text(str(int(limit[:-2]) << UNITS[limit[-2:]]))
        words = ["--proc", "/proc", "--dev", "/dev"]
        for path in "/usr", "/bin", "/lib", "/lib64":
            words += ["--ro-bind-try", path, path]
        binds = [
            ("--ro-bind", QUORATE, "/image/quorate"),
            ("--ro-bind", self.api.folder / "resolv.conf", "/etc/resolv.conf"),
            ("--ro-bind", group, "/sys/fs/cgroup"),
        ]
        for mount in container["volumeMounts"]:
            binds.append(
                (
                    "--ro-bind" if mount.get("readOnly") else "--bind",
                    self.volumes[mount["name"]],
                    mount["mountPath"],
                )
            )
        for how, source, target in binds:
            words += ["--dir", os.path.dirname(target), how, source, target]
        return [*words, "--remount-ro", "/"]

    def run(self, container, command=None):
        """Starts the container, or another command with its files and variables."""
        env, user = self.environment(container), self.spec["securityContext"]

        def expanded(word):
            return re.sub(
                r"\$\$|\$\((\w+)\)", lambda found: env.get(found[1], found[0]) if found[1] else "$", word
            )

        wrapper = [*self.enter, "bwrap", "--unshare-pid", "--as-pid-1", "--unshare-ipc", "--unshare-uts"]
        wrapper += ["--hostname", self.pod["metadata"]["name"], *self.mounts(container)]
        as_user = [
            "setpriv",
            f"--reuid={user['runAsUser']}",
            f"--regid={user['runAsGroup']}",
            "--clear-groups",
        ]
        words = command or map(expanded, container["command"] + container.get("args", []))
        handle, log = tempfile.mkstemp(".log", f"{'exec' if command else container['name']}-", self.folder)
        os.close(handle)
        started = Container(Path(log), wrapper, [*as_user, "env", "-i", *map("=".join, env.items()), *words])
        self.containers.append(started)
        return started
