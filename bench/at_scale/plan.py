"""The list of hosts, and what follows from it: every machine works out the same layout by itself."""

import json
import math
import random
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import quorate


@dataclass(frozen=True)
class Node:
    host: str
    port: int
    rack: str  # With its zone, if it has one: ZONE/RACK.

    @property
    def zone(self) -> str:
        return self.rack.rpartition("/")[0]

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"


class Plan:
    """Each line of the file is `HOST RACK` for a server, `HOST` for a load generator, or `HOST observer`."""

    def __init__(self, hosts: Path, me: str, nodes: int, port: int, data: Path, out: Path) -> None:
        lines = [line.partition("#")[0].split() for line in hosts.read_text("utf-8-sig").splitlines()]
        self.servers = {words[0]: words[1] for words in lines if len(words) == 2}
        self.observers = [host for host, rack in self.servers.items() if rack == "observer"]
        self.servers = {host: rack for host, rack in self.servers.items() if rack != "observer"}
        self.generators = [words[0] for words in lines if len(words) == 1]
        if not self.servers or any(len(words) > 2 for words in lines):
            raise SystemExit(f"{hosts} must list HOST RACK for each server, and HOST for each load generator")
        if me not in ["all", *self.observers, *self.servers, *self.generators]:
            raise SystemExit(f"{me} is not in {hosts}; say which machine this is with --me")
        names = list(self.servers)
        places = (names[index % len(names)] for index in range(nodes))
        self.nodes = [
            Node(host, port + index // len(names), self.servers[host]) for index, host in enumerate(places)
        ]
        self.me = me
        self.data = data.resolve()
        self.out = out.resolve()
        for folder in (self.data, self.out):
            folder.mkdir(parents=True, exist_ok=True)

    def here(self, host: str) -> bool:
        return self.me in ("all", host)

    @property
    def leads(self) -> bool:
        """Whether this machine does the steps that only one should: an observer, a generator or a server."""
        return self.here([*self.observers, *self.generators, *self.servers][0])

    @property
    def keeps_history(self) -> bool:
        """The check can fill a machine, so a second observer takes it off the one that times the faults."""
        return self.here(self.observers[-1]) if self.observers else self.leads

    @property
    def own_nodes(self) -> list[Node]:
        return [node for node in self.nodes if self.here(node.host)]

    @property
    def seeds(self) -> list[str]:
        """One node of each rack."""
        return list({node.rack: node.address for node in reversed(self.nodes)}.values())

    def ask(self, subcommand: str, *options: str) -> str:
        """Runs a subcommand against the first seed that answers."""
        for seed in random.sample(self.seeds, len(self.seeds)):
            try:
                if not quorate("status", seed, check=False, timeout=2).stdout:
                    continue
                if (done := quorate(subcommand, seed, *options, check=False)).stdout or done.returncode == 0:
                    return done.stdout
            except subprocess.SubprocessError:
                continue
        raise SystemExit("no seed answers")

    def status(self) -> Any:
        return json.loads(self.ask("status", "--json"))

    def record_events(self, seconds: float = 0) -> None:
        lines = self.ask("events", "--json", f"--last={math.ceil(seconds)}").splitlines()
        self.record("events", [json.loads(line) for line in lines])

    def record(self, kind: str, content: object) -> None:
        (self.out / f"{kind}-{self.me}-{time.time_ns()}.json").write_text(json.dumps(content))


def sleep_until(moment: float) -> None:
    if moment and moment < time.time():
        raise SystemExit(f"--at passed {time.time() - moment:.1f} s ago")
    time.sleep(max(0.0, moment - time.time()))
