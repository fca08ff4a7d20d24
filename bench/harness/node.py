"""One `quorate node`."""

import contextlib
import glob
import hmac
import json
import os
import re
import select
import shutil
import signal
import ssl
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .connection import Error
from .process import Server, flags
from .program import QUORATE, forced_io_threads, wait_until

if TYPE_CHECKING:
    from .cluster import Cluster


def node_command(settings: Mapping[str, object], seeds: Iterable[str], program: str = QUORATE) -> list[str]:
    return [program, "node", *flags(settings), *(word for seed in seeds for word in ("--join", seed))]


def automatic_maxmemory(nodes: int) -> float:
    """The most that each of so many nodes on this machine may choose."""
    share = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / nodes
    return share * (0.8 if share >= 3584 << 20 else 0.5)


def operator_proof(key: str, challenge: str) -> str:
    return hmac.new(f"quorate operator:{key}".encode(), challenge.encode(), "sha256").hexdigest()[:32]


class Node(Server):
    """Its program, host, port, settings, env, seeds and wrapper may be changed before a start."""

    def __init__(self, cluster: "Cluster", port: int, rack: str, settings: dict[str, Any]) -> None:
        super().__init__(cluster.dir / f"node-{port}", port)
        self.cluster = cluster
        self.program = cluster.program
        self.rack = rack
        self.settings = settings
        self.env: dict[str, str] = {}
        self.seeds: list[str] | None = None  # By default, three of the other nodes.
        self.wrapper: list[str] = []  # A command that execs the node, such as prlimit.
        self.id: str | None = None
        self.wiped = False  # At any time so far.

    def __repr__(self) -> str:
        return f"<node {self.address} {self.rack} {(self.id or '')[:8]}>"

    def start(self, wait: bool = True) -> None:
        settings = {"dir": self.dir, "port": self.port, "rack": self.rack, "host": self.rack}
        self.cluster.ring_folder.mkdir(exist_ok=True)
        settings["ring_folder"] = self.cluster.ring_folder
        settings |= forced_io_threads(self.program) | self.cluster.settings | self.settings
        others = [node.address for node in self.cluster.nodes if node is not self]
        seeds = others[:3] if self.seeds is None else self.seeds
        self.spawn([*self.wrapper, *node_command(settings, seeds, self.program)], self.cluster.env | self.env)
        if wait:
            self.wait_up()

    def wait_up(self) -> None:
        def answer() -> Any:
            assert self.running, f"{self} stopped:\n{self.log()[-2000:]}"
            return self.admin("NODE")

        self.id = wait_until(answer, f"{self} to answer")["id"]

    def restart(self, empty: bool = False) -> None:
        self.kill()
        if empty:
            self.wipe()
        self.start()

    def wipe(self) -> None:
        """Loses the folder and the shared memory, as with a new machine."""
        self.drop_shared_memory()
        shutil.rmtree(self.dir)
        self.wiped = True

    def drop_shared_memory(self) -> None:
        """What a reboot does."""
        remove_rings(self.dir)

    def unseal(self) -> None:
        """Leaves the folder as a release that makes no seals would."""
        for side in self.dir.glob("seal.*"):
            side.unlink()

    def access(self) -> tuple[str | None, ssl.SSLContext | None]:
        return self.cluster.password, self.cluster.tls

    def admin(self, verb: str, timeout: float = 30, **arguments: object) -> Any:
        """The parsed answer to QUORATE VERB, or an Error. It proves access to the folder, as the tools do."""
        command = ["QUORATE", verb, *([json.dumps(arguments)] if arguments else [])]
        with self.connect(timeout) as connection:
            answer = connection.call(*command)
            if isinstance(answer, Error) and "--cluster-secret-file" in answer:
                challenge, _ = connection.call("QUORATE", "PROVE")
                connection.call(
                    "QUORATE", "PROVE", operator_proof((self.dir / "operator-key").read_text(), challenge)
                )
                answer = connection.call(*command)
        return answer if isinstance(answer, Error) else json.loads(answer)


def remove_rings(folder: Path | str) -> None:
    """Removes the shared memory of the nodes under `folder`. Each ring starts with its folder's path."""
    owner = re.compile(re.escape(os.fsencode(os.path.realpath(folder))) + rb"(?![\w.-])")
    rings = [*glob.glob("/dev/shm/quorate-ring-*"), *glob.glob("/dev/shm/quorate-cluster-*/quorate-ring-*")]
    for ring in map(Path, rings):
        with contextlib.suppress(OSError), ring.open("rb") as file:
            if owner.search(file.read(4096)):
                ring.unlink()


def kill_strays(folder: Path | str) -> None:
    """Kills what `quorate up` left running in `folder`."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if words[0] == QUORATE and any(word.startswith(f"{folder}/") for word in words):
                handle = os.pidfd_open(int(process.name))
                signal.pidfd_send_signal(handle, signal.SIGKILL)
                select.select([handle], [], [], 30)
                os.close(handle)
