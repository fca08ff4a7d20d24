"""A local cluster, driven only as the manual describes."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit_wire import admin, admin_each, ask

QUORATE = os.environ.get("QUORATE", str(Path(__file__).parents[2] / "build" / "quorate"))


def say(text):
    print(time.strftime("%H:%M:%S", time.gmtime()), f"{time.monotonic():.2f}", text, flush=True)


def tool(*words, enter=()):
    done = subprocess.run([*enter, QUORATE, *map(str, words)], capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, f"quorate {words} failed: {done.stdout[-1500:]}{done.stderr}"
    return done.stdout


def succeeds(*words):
    with contextlib.suppress(AssertionError):
        tool(*words)
        return True
    return False


def wait_for(condition, what, seconds, pause=0.05):
    deadline = time.monotonic() + seconds
    while True:
        with contextlib.suppress(OSError):
            if result := condition():
                return result
        assert time.monotonic() < deadline, f"no {what} within {seconds} s"
        time.sleep(pause)


def at_full_strength(addresses):
    """The cluster's status, if every node is ready and sees every shard whole."""
    views = admin_each(addresses, "STATUS")
    whole = all(view["state"] == "ok" and not view["reshard"] for view in views)
    nodes = admin_each(addresses, "NODE")
    if not whole or not all(node["ready"] for node in nodes):
        return None
    # For a moment after nodes are emptied, every view may still count on their old selves.
    members = {member for view in views for shard in view["shards"] for member in shard["in_sync"]}
    if not members <= {node["id"] for node in nodes}:
        return None
    seated = all(view["roll"]["live"] == len(view["roll"]["seats"]) for view in views)
    failed = any(node["failed"] for view in views for node in view["nodes"])
    return views[0] if seated and not failed else None


def await_equal_copies(addresses):
    """Each shard's copies are seen at one offset, with one digest. Keys may expire meanwhile, which moves them on."""
    agreed = set()

    def look():
        if not (status := at_full_strength(addresses)):
            return False
        shards = {shard["shard"]: shard["in_sync"] for shard in status["shards"] if shard["slot_count"]}
        for shard in shards.keys() - agreed:
            copies = [node["address"] for node in status["nodes"] if node["id"] in shards[shard]]
            with ThreadPoolExecutor() as pool:
                replies = list(pool.map(lambda copy: ask(copy, "QUORATE", "DIGEST"), copies))
            if any(str(reply).startswith("ERR The data changed") for reply in replies):
                continue
            assert all(isinstance(reply, list) for reply in replies), f"{copies} answer DIGEST with {replies}"
            seen = set(map(tuple, replies))
            assert len(dict(seen)) == len(seen), f"{copies} differ at one offset: {seen}"
            if len(seen) == 1:
                agreed.add(shard)
        return agreed >= shards.keys()

    wait_for(look, "equal copies", 60)


class Nodes:
    """Nodes go by their addresses."""

    own_host = "127.0.0.1"

    def __init__(self, folder, first_port, shards, spares, settings=(), first_executable=None, gateways=0):
        self.executable = first_executable or QUORATE
        self.folder, self.shards, self.settings, self.processes = folder, shards, settings, {}
        count = 3 * shards + spares
        everyone = [f"{self.host(i)}:{first_port + i}" for i in range(count + gateways)]
        self.addresses, self.gateways = everyone[:count], everyone[count:]
        self.first_port, self.secret = first_port, folder / "secret"
        folder.mkdir(parents=True)
        self.secret.write_text(os.urandom(16).hex())

    def __enter__(self):
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.start(*self.addresses)
            wait_for(lambda: all(admin(a, "NODE") for a in self.addresses), "start", 60)
            tool("create", "--replicas", 2, "--shards", self.shards, *self.addresses)
            self.settle()
            self.start(*self.gateways)
            wait_for(lambda: all(ask(gateway, "PING") for gateway in self.gateways), "gateways", 60)
            undo.pop_all()
        self.executable = QUORATE
        return self

    def __exit__(self, *_):
        self.signal(signal.SIGCONT, *self.processes)
        self.stop(signal.SIGINT, *self.processes)

    def host(self, index):
        return "127.0.0.1"

    def name(self, node):
        return f"{'gate' if node in self.gateways else 'node'}-{node.split(':')[1]}"

    def home(self, node):
        return self.folder / self.name(node)

    def command(self, node):
        host, port = node.split(":")
        if node in self.gateways:
            command = [
                QUORATE,
                "gateway",
                "--bind",
                host,
                "--port",
                port,
                "--join",
                ",".join(self.addresses[:3]),
            ]
            if password := os.environ.get("QUORATE_PASSWORD"):
                (self.folder / "password").write_text(password)
                command += ["--password-file", self.folder / "password"]
            if certificate := os.environ.get("QUORATE_TLS_CERT_FILE"):
                command += ["--listen-cert-file", certificate]
                command += ["--listen-key-file", os.environ["QUORATE_TLS_KEY_FILE"]]
            return command + [f"--{s}" for s in self.settings if s.startswith("io-threads")]
        command = [self.executable, "node", "--dir", self.home(node), "--bind", host, "--port", port]
        command += [
            *self.labels(node),
            "--host",
            self.name(node),
            "--cluster-secret-file",
            self.secret,
        ]
        return command + ["--join", ",".join(self.addresses[:3]), *(f"--{s}" for s in self.settings)]

    def labels(self, node):
        return ["--rack", self.rack(node)]

    def rack(self, node):
        return f"r{self.addresses.index(node) % 3}"

    def start(self, *nodes):
        for node in nodes:
            with open(self.folder / f"{self.name(node)}.log", "a") as log:
                self.processes[node] = subprocess.Popen(self.command(node), stdout=log, stderr=log)

    def save(self, node):
        """Copies a running node's folder, for `spoil` to put back."""
        old = self.folder / f"{self.name(node)}.old"
        shutil.rmtree(old, ignore_errors=True)
        self.signal(signal.SIGSTOP, node)
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.home(node), old)
        self.signal(signal.SIGCONT, node)

    def spoil(self, node, how, rng):
        home = self.home(node)
        say(f"  {node} gets a folder that is {how}")
        if how in ("old", "empty"):
            shutil.rmtree(home)
            if how == "old":
                shutil.move(self.folder / f"{self.name(node)}.old", home)
        elif path := rng.choice(
            [p for p in sorted(home.glob("[ls][on][ga]*")) if p.stat().st_size] or [None]
        ):
            content = bytearray(path.read_bytes())
            place = rng.randrange(len(content))
            content[place] ^= 4
            path.write_bytes(content[:place] if how == "cut" else content)

    def signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def stop(self, number, *nodes):
        self.signal(number, *nodes)
        started = time.monotonic()
        for node in nodes:
            process = self.processes.pop(node)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(started + 11 - time.monotonic(), 0))
            if process.poll() is None and self._says_it_is_needed(node):
                process.send_signal(signal.SIGINT)
            process.wait(max(started + 60 - time.monotonic(), 0))

    def _says_it_is_needed(self, node):
        """Amid other faults, a node may rightly outlast SIGTERM. Its service manager then sends SIGINT."""
        log = (self.folder / f"{self.name(node)}.log").read_text(errors="replace")
        return "cannot do without it" in log.rpartition("is listening on")[2]

    def revive(self):
        self.signal(signal.SIGCONT, *self.processes)
        self.start(*(node for node in self.addresses + self.gateways if node not in self.processes))

    def settle(self):
        def ready():
            ended = [node for node, process in self.processes.items() if process.poll() is not None]
            assert not ended, f"{ended} ended by itself"
            return at_full_strength(self.addresses)

        return wait_for(ready, "full strength", 60)
