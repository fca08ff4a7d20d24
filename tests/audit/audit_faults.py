"""A local cluster, driven only as the manual describes, and the faults that it must survive."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from audit_wire import admin, ask

QUORATE = os.environ.get("QUORATE", str(Path(__file__).parents[2] / "build" / "quorate"))


def say(text):
    print(time.strftime("%H:%M:%S", time.gmtime()), f"{time.monotonic():.2f}", text, flush=True)


def tool(*words):
    done = subprocess.run([QUORATE, *map(str, words)], capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, f"quorate {words} failed: {done.stdout[-1500:]}{done.stderr}"


def wait_for(condition, what, seconds):
    deadline = time.monotonic() + seconds
    while True:
        with contextlib.suppress(OSError):
            if result := condition():
                return result
        assert time.monotonic() < deadline, f"no {what} within {seconds} s"
        time.sleep(0.05)


def at_full_strength(addresses):
    """The cluster's status, if every node is ready and sees every shard whole."""
    views = [admin(address, "STATUS") for address in addresses]
    whole = all(view["state"] == "ok" and not view["reshard"] for view in views)
    if not whole or not all(admin(address, "NODE")["ready"] for address in addresses):
        return None
    seated = all(view["roll"]["live"] == len(view["roll"]["seats"]) for view in views)
    failed = any(node["failed"] for view in views for node in view["nodes"])
    return views[0] if seated and not failed else None


def copies_agree(addresses):
    if not (status := at_full_strength(addresses)):
        return False
    digests = defaultdict(set)
    for node in status["nodes"]:
        if node["role"] in ("primary", "replica"):
            digests[node["shard"]].add(tuple(ask(node["address"], "QUORATE", "DIGEST")))
    return all(len(found) == 1 for found in digests.values())


class Nodes:
    """Nodes go by their addresses."""

    def __init__(self, folder, first_port, shards, spares, settings=()):
        self.folder, self.shards, self.settings, self.processes = folder, shards, settings, {}
        self.addresses = [f"127.0.0.1:{first_port + i}" for i in range(3 * shards + spares)]
        folder.mkdir(parents=True)

    def __enter__(self):
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.start(*self.addresses)
            wait_for(lambda: all(admin(a, "NODE") for a in self.addresses), "start", 60)
            tool("create", "--replicas", 2, "--shards", self.shards, *self.addresses)
            self.settle()
            undo.pop_all()
        return self

    def __exit__(self, *_):
        self.signal(signal.SIGCONT, *self.processes)
        self.stop(signal.SIGINT, *self.processes)

    def home(self, node):
        return self.folder / f"node-{node.split(':')[1]}"

    def rack(self, node):
        return f"r{self.addresses.index(node) % 3}"

    def start(self, *nodes):
        for node in nodes:
            command = [QUORATE, "node", "--dir", self.home(node), "--port", node.split(":")[1]]
            command += ["--rack", self.rack(node), "--host", self.rack(node)]
            command += ["--join", ",".join(self.addresses[:3]), *(f"--{s}" for s in self.settings)]
            with open(f"{self.home(node)}.log", "a") as log:
                self.processes[node] = subprocess.Popen(command, stderr=log)

    def signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def stop(self, number, *nodes):
        self.signal(number, *nodes)
        for node in nodes:
            self.processes.pop(node).wait(60)

    def revive(self):
        self.signal(signal.SIGCONT, *self.processes)
        self.start(*(node for node in self.addresses if node not in self.processes))

    def settle(self):
        def ready():
            ended = [node for node, process in self.processes.items() if process.poll() is not None]
            assert not ended, f"{ended} ended by itself"
            return at_full_strength(self.addresses)

        return wait_for(ready, "full strength", 60)


class Faults:
    """Each public method is one episode. It begins at full strength, and restarts all that it stopped."""

    def __init__(self, nodes, load, rng):
        self.nodes, self.load, self.rng, self.status = nodes, load, rng, None

    def play(self, name):
        say(name)
        self.status = self.nodes.settle()
        getattr(self, name)()
        self.nodes.settle()
        self._expect_writes()

    def _expect_writes(self):
        since, load = time.monotonic(), self.load
        wait_for(lambda: all(load.last_write.get(t, 0) > since for t in load.tags), "write on each slot", 10)

    def _pick(self, *roles):
        node = self.rng.choice([n for n in self.status["nodes"] if n["role"] in roles])
        say(f"  {node['address']}, {node['role']} of shard {node['shard']}")
        return node["address"]

    def _crash(self, *victims):
        self.nodes.stop(signal.SIGKILL, *victims)
        self._expect_writes()
        self.nodes.start(*victims)

    def _spoil(self, node, how):
        home = self.nodes.home(node)
        say(f"  {node} gets a folder that is {how}")
        if how == "corrupt":
            path = self.rng.choice([p for p in home.glob("[ls][on][ga]*") if p.stat().st_size] or [None])
            if path:
                content = bytearray(path.read_bytes())
                content[self.rng.randrange(len(content))] ^= 4
                path.write_bytes(content)
            return
        shutil.rmtree(home)
        if how == "old":
            shutil.move(f"{home}.old", home)

    def _save(self, node):
        home = self.nodes.home(node)
        shutil.rmtree(f"{home}.old", ignore_errors=True)
        self.nodes.signal(signal.SIGSTOP, node)
        with contextlib.suppress(shutil.Error):
            shutil.copytree(home, f"{home}.old")
        self.nodes.signal(signal.SIGCONT, node)
        self._expect_writes()
        self.status = self.nodes.settle()

    def _restart_with(self, how):
        node = self._pick("primary")
        self._save(node)
        self.nodes.stop(signal.SIGKILL, node)
        self._spoil(node, how)
        self.nodes.start(node)

    def kill(self):
        self._crash(self._pick("primary"))

    def kill_rack(self):
        rack = self.nodes.rack(self._pick("primary"))
        victims = [n for n in self.status["nodes"] if n["rack"] == rack]
        survivors = len(self.status["roll"]["seats"]) - sum(n["seat"] for n in victims)
        shards = [n["shard"] for n in victims if n["role"] in ("primary", "replica")]
        if survivors >= self.status["roll"]["majority"] and len(shards) == len(set(shards)):
            self._crash(*(n["address"] for n in victims))

    def pause(self):
        node = self._pick("primary")
        self.nodes.signal(signal.SIGSTOP, node)
        self._expect_writes()
        self.nodes.signal(signal.SIGCONT, node)

    def stutter(self):
        """Pauses of about the node timeout, which end in the middle of elections."""
        for _ in range(4):
            node = self._pick("primary", "replica")
            self.nodes.signal(signal.SIGSTOP, node)
            time.sleep(self.rng.uniform(0.5, 1))
            self.nodes.signal(signal.SIGCONT, node)

    def old_folder(self):
        self._restart_with("old")

    def empty_folder(self):
        self._restart_with("empty")

    def corrupt_folder(self):
        self._restart_with("corrupt")

    def cold_start(self):
        self.nodes.stop(
            self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]), *self.nodes.addresses
        )
        self.nodes.start(*self.rng.sample(self.nodes.addresses, len(self.nodes.addresses)))

    def cold_start_damaged(self):
        """One replica of each shard is spoiled. Voters keep their folders, as a small roll needs."""

        def replicas():
            return [n for n in self.status["nodes"] if n["role"] == "replica" and not n["seat"]]

        chosen = {n["shard"]: n["address"] for n in replicas()}.values()
        for node in chosen:
            self._save(node)
        victims = {n["shard"]: n["address"] for n in replicas() if n["address"] in chosen}.values()
        self.nodes.stop(signal.SIGKILL, *self.nodes.addresses)
        for node in victims:
            self._spoil(node, self.rng.choice(["old", "empty", "corrupt"]))
        self.nodes.start(*self.nodes.addresses)

    def terminate(self):
        node = self._pick("primary", "replica")
        with self._planned():
            self.nodes.stop(signal.SIGTERM, node)
            self.nodes.start(node)

    def drain(self):
        node = self._pick("primary")
        with self._planned():
            tool("drain", node, "--node", node)
            tool("drain", node, "--node", node, "--undo")

    def reshard(self):
        with self._planned():
            tool("reshard", self._pick("primary"), "--shards", self._other_size(), "--yes")

    def reshard_crash(self):
        node = self._pick("primary")
        ask(node, "QUORATE", "RESHARD", f'{{"shards": {self._other_size()}, "confirm": true}}')
        time.sleep(self.rng.uniform(0, 0.5))
        self.rng.choice([self.kill, self.pause, self.cold_start])()

    def _other_size(self):
        serving = sum(shard["slot_count"] > 0 for shard in self.status["shards"])
        return self.rng.choice([n for n in range(2, len(self.nodes.addresses) // 3 + 1) if n != serving])

    @contextlib.contextmanager
    def _planned(self):
        since = time.monotonic()
        yield
        for op in list(self.load.ops):
            if op.start > since and str(op.reply).startswith("INDOUBT"):
                self.load.complaints.append(f"planned: {op}")


EPISODES = [name for name in vars(Faults) if not name.startswith("_") and name != "play"]
