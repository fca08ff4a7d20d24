"""Node processes, and clusters of them."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
from pathlib import Path

from .connection import Connection, Error, key_in, key_slot
from .program import QUORATE, quorate, wait_until

CRASH = re.compile(r"Sanitizer|runtime error:|[Cc]heck failed|terminate called")
RETRY_CODES = {"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "NOREPLICAS"}


class Node:
    """One `quorate node`. Its host, port, settings, env, seeds and wrapper may be changed before a start."""

    def __init__(self, cluster, port, rack, settings):
        self.cluster = cluster
        self.host = "127.0.0.1"
        self.port = port
        self.rack = rack
        self.settings = settings
        self.env = {}
        self.seeds = None  # By default, three of the other nodes.
        self.wrapper = []  # A command that execs the node, such as prlimit.
        self.dir = cluster.dir / f"node-{port}"
        self.log_path = cluster.dir / f"node-{port}.log"
        self.id = None
        self._process = None

    def __repr__(self):
        return f"<node {self.address} {self.rack} {(self.id or '')[:8]}>"

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    @property
    def pid(self):
        return self._process.pid

    @property
    def running(self):
        return self._process is not None and self._process.poll() is None

    def start(self, wait=True):
        assert not self.running
        settings = {"dir": self.dir, "port": self.port, "rack": self.rack, "host": self.rack}
        settings |= self.cluster.settings | self.settings
        command = [*self.wrapper, QUORATE, "node"]
        for name, value in settings.items():
            command += ["--" + name.replace("_", "-"), str(value)]
        for seed in self.seeds or [node.address for node in self.cluster.nodes if node is not self][:3]:
            command += ["--join", seed]
        with self.log_path.open("ab") as log:
            environment = os.environ | self.cluster.env | self.env
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment
            )
        if wait:
            self.wait_up()

    def wait_up(self):
        def answer():
            assert self.running, f"{self} stopped:\n{self.log()[-2000:]}"
            return self.admin("NODE")

        self.id = wait_until(answer, f"{self} to answer")["id"]

    def signal(self, number):
        if self.running:
            self._process.send_signal(number)

    def wait_down(self, timeout=60):
        """Returns the exit status."""
        return self._process.wait(timeout)

    def kill(self):
        self.cluster.kill([self])

    def terminate(self):
        """A planned stop, which hands over first. Returns the exit status."""
        self.signal(signal.SIGTERM)
        return self.wait_down()

    def pause(self):
        self.signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOWAIT)

    def resume(self):
        self.signal(signal.SIGCONT)

    def restart(self, empty=False):
        self.kill()
        if empty:
            self.wipe()
        self.start()

    def wipe(self):
        """Loses the folder and the shared memory, as with a new machine."""
        self.drop_shared_memory()
        shutil.rmtree(self.dir)

    def drop_shared_memory(self):
        """What a reboot does."""
        remove_rings(self.dir)

    def connect(self, timeout=30):
        return Connection(self.host, self.port, timeout, self.cluster.password, self.cluster.tls)

    def call(self, *command, timeout=30):
        """One command on a new connection."""
        with self.connect(timeout) as connection:
            return connection.call(*command)

    def admin(self, verb, timeout=30, **arguments):
        """The parsed answer to QUORATE VERB, or an Error."""
        answer = self.call("QUORATE", verb, *([json.dumps(arguments)] if arguments else []), timeout=timeout)
        return answer if isinstance(answer, Error) else json.loads(answer)

    def info(self, section="all"):
        return dict(line.split(":", 1) for line in self.call("INFO", section).splitlines() if ":" in line)

    def heap(self):
        """Resident anonymous memory, in bytes."""
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text())[1]) * 1024

    def log(self):
        return self.log_path.read_text(errors="replace")


class Cluster:
    """Nodes in one folder. Shards are numbered as STATUS numbers them."""

    def __init__(self, dir, ports, settings=None, env=None):
        self.dir = Path(dir)
        self.dir.mkdir(parents=True)
        self.settings = settings or {}  # For every node: node_timeout=500 gives --node-timeout 500.
        self.env = env or {}  # For every node, and for run().
        self.password = self.env.get("QUORATE_PASSWORD")
        self.tls = None  # An ssl.SSLContext for connect().
        self.nodes = []
        self._ports = ports
        self._free_ports = []

    def take_port(self):
        if not self._free_ports:
            first = self._ports.take(20)
            self._free_ports = list(range(first, first + 20))
        return self._free_ports.pop(0)

    def add_node(self, rack="rack-1", start=True, **settings):
        """A node that joins as a spare if the cluster has been created."""
        self.nodes.append(Node(self, self.take_port(), rack, settings))
        if start:
            self.nodes[-1].start()
        return self.nodes[-1]

    def create(self, shards, replicas):
        self.run("create", "--shards", shards, "--replicas", replicas, *[node.address for node in self.nodes])
        self.wait_healthy()

    def run(self, *arguments, **options):
        return quorate(*arguments, env=self.env, **options)

    def start(self, nodes=None):
        nodes = self.nodes if nodes is None else nodes
        for node in nodes:
            node.start(wait=False)
        for node in nodes:
            node.wait_up()

    def kill(self, nodes=None):
        self._end(nodes, signal.SIGKILL)

    def stop(self, nodes=None):
        """A clean stop that changes no record, as `quorate down` makes."""
        self._end(nodes, signal.SIGINT)

    def _end(self, nodes, number):
        running = [node for node in (self.nodes if nodes is None else nodes) if node.running]
        for node in running:
            node.signal(number)
            node.resume()
        for node in running:
            node.wait_down()

    def awake(self):
        """The nodes that run and are not paused."""
        running = [node for node in self.nodes if node.running]
        return [
            node
            for node in running
            if Path(f"/proc/{node.pid}/stat").read_text().rpartition(") ")[2][0] != "T"
        ]

    @property
    def address(self):
        return self.awake()[0].address

    def rack(self, name):
        return [node for node in self.nodes if node.rack == name]

    def node(self, id):
        return next(node for node in self.nodes if node.id == id)

    def status(self):
        """STATUS from a node that is awake and in the cluster."""
        answers = lambda: (node.admin("STATUS") for node in self.awake())  # noqa: E731
        return wait_until(
            lambda: next((s for s in answers() if s and s["state"] != "unformed"), None), "a status"
        )

    def shard(self, number=0):
        return next(shard for shard in self.status()["shards"] if shard["shard"] == number)

    def shard_of(self, key):
        holds = lambda shard: any(first <= key_slot(key) <= last for first, last in shard["slots"])  # noqa: E731
        return next(shard["shard"] for shard in self.status()["shards"] if holds(shard))

    def primary(self, shard=0):
        return self.node(self.shard(shard)["primary"])

    def copies(self, shard=0):
        """The in-sync nodes, the primary first."""
        return [self.node(id) for id in self.shard(shard)["in_sync"]]

    def replicas(self, shard=0):
        return self.copies(shard)[1:]

    def key(self, shard=0, name="key"):
        return key_in(self.shard(shard)["slots"], name)

    def wait_healthy(self, timeout=90):
        """Until the awake nodes agree that every shard has all its copies, and the roll is whole."""
        seen = None

        def healthy():
            nonlocal seen
            awake = self.awake()
            ids, records = {node.id for node in awake}, set()
            for node in awake:
                seen = node.admin("STATUS")
                if not (seen and seen["state"] == "ok" and node.admin("NODE")["ready"]):
                    return False
                needed = {id for shard in seen["shards"] for id in shard["in_sync"]} | set(
                    seen["roll"]["seats"]
                )
                if not needed <= ids or seen["roll"]["live"] < len(seen["roll"]["seats"]):
                    return False
                records.add(tuple(shard["epoch"] for shard in seen["shards"]))
            return len(records) == 1

        try:
            wait_until(healthy, "a healthy cluster", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; last status: {json.dumps(seen)}") from None

    def wait_for_heir(self, shard, old):
        """Returns the shard's primary once that is not `old`."""
        return wait_until(lambda: (node := self.primary(shard)) is not old and node, f"an heir of {old}")

    def wait_identical(self):
        """Until the in-sync copies of each shard hold the same data. Stop the writes first."""
        for shard in self.status()["shards"]:
            copies = [self.node(id) for id in shard["in_sync"]]
            digests = lambda copies=copies: {tuple(node.call("QUORATE", "DIGEST")) for node in copies}  # noqa: E731
            wait_until(lambda digests=digests: len(digests()) == 1, f"{copies} to hold the same data")

    def call(self, *command, timeout=60):
        """Follows redirects and repeats refusals, which did not happen. Any other error is returned."""
        replies = []

        def attempt():
            awake = self.awake()
            moved = replies and replies[-1].code == "MOVED" and replies[-1].split()[2]
            node = next((node for node in awake if node.address == moved), awake[len(replies) % len(awake)])
            replies.append(node.call(*command))
            return not (isinstance(replies[-1], Error) and replies[-1].code in RETRY_CODES)

        try:
            wait_until(attempt, f"an answer to {command[:2]}", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; last replies: {replies[-3:]}") from None
        return replies[-1]

    def close(self):
        """Kills every node, and fails if one had crashed."""
        ended = [node for node in self.nodes if node._process and not node.running]
        crashed = [
            node for node in ended if -node.wait_down() in (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS)
        ]
        self.kill()
        crashed += [node for node in self.nodes if node._process and CRASH.search(node.log())]
        assert not crashed, f"{crashed[0]} crashed:\n{crashed[0].log()[-6000:]}"


def remove_rings(folder):
    """Removes the shared memory of the nodes under `folder`. Each ring starts with its folder's path."""
    owner = re.compile(re.escape(os.fsencode(os.path.realpath(folder))) + rb"(?![\w.-])")
    for ring in Path("/dev/shm").glob("quorate-ring-*"):
        with contextlib.suppress(OSError), ring.open("rb") as file:
            if owner.search(file.read(4096)):
                ring.unlink()


def kill_strays(folder):
    """Kills what `quorate up` left running in `folder`."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if words[0] == QUORATE and any(word.startswith(f"{folder}/") for word in words):
                handle = os.pidfd_open(int(process.name))
                signal.pidfd_send_signal(handle, signal.SIGKILL)
                select.select([handle], [], [], 30)
                os.close(handle)
