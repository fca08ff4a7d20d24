"""The suites, and the builds and installations that they need."""

from collections.abc import Callable, Collection
from dataclasses import replace
from pathlib import Path

from . import ROOT, demands, durations
from .choice import Choice
from .ctests import FindCtests
from .job import Demand, Job
from .pytests import PYTEST, FindPytests

# These need only Debian's packages.
USUAL = ("unit", "cluster")
UPGRADES = (
    "tests/cluster/test_upgrade.py",
    "tests/cluster/test_upgrade_of_a_logger.py",
    "tests/cluster/test_upgrade_of_a_pair.py",
    "tests/cluster/test_upgrade_of_scripts.py",
)
OF_SOCKETS = (
    "gateway",
    "gateway_connections",
    "gateway_faults",
    "gateway_take_over",
    "connections",
    "storms",
)


class Suites:
    """`build` is the plain build's folder. Those of the sanitizers lie beside it."""

    def __init__(self, build: Path, cores: int, choice: Choice) -> None:
        self._build, self._cores, self._choice = build, cores, choice
        self._address, self._thread = Path(f"{build}-address"), Path(f"{build}-thread")
        self.all = {job.name: job for job in self._suites()}

    def jobs(self, names: Collection[str], built: bool) -> list[Job]:
        """With `built`, nothing is built or installed."""
        suites = [job for name, job in self.all.items() if name in names]
        suites = [job for job in suites if job.prepares or self._choice.has(job.name)]
        if built:
            return [replace(job, needs=()) for job in suites]
        jobs = suites
        for step in reversed(self._steps()):
            if any(step.name in job.needs for job in jobs):
                jobs = [step, *jobs]
        return jobs

    def _suites(self) -> list[Job]:
        peers = {"QUORATE_PEERS": "build-clients/bin/valkey-server:build-redis/bin/redis-server"}
        earlier = {"QUORATE_EARLIER": str(ROOT / "build-release/quorate-0.3.1")}
        address = {"QUORATE": f"{self._address}/quorate", "QUORATE_SANITIZE": "address,undefined"}
        thread = {"QUORATE": f"{self._thread}/quorate", "QUORATE_SANITIZE": "thread"}
        # ThreadSanitizer's build is so slow that an endless load above this rate becomes a closed loop.
        # A test under load has four cores at most.
        thread["QUORATE_TEST_RATE"] = str(800 * min(self._cores, 4))
        light = ["-m", "not slow"]
        sockets = [f"tests/cluster/test_{name}.py" for name in OF_SOCKETS]
        everything = ["build-tests", "clients-install", "kubernetes-install", "releases"]
        return [
            self._ctests("unit", self._build, "build-tests"),
            self._pytests("cluster", [], ["programs"]),
            self._pytests(
                "clients", ["tests/clients", "tests/migration"], ["programs", "clients-install"], peers
            ),
            self._pytests("upgrade", [*UPGRADES], ["programs", "releases"], earlier),
            self._pytests("kubernetes", ["tests/kubernetes"], ["programs", "kubernetes-install"]),
            self._pytests("known", ["tests/known"], everything),
            self._ctests("address-unit", self._address, "address-tests"),
            self._sanitized("address", ["tests/cluster", *light], "address-programs", address),
            self._sanitized("thread", ["tests/cluster", *light], "thread-programs", thread),
            self._sanitized(
                "io-threads", [*sockets, *light], "thread-programs", thread | {"IO_THREADS": "2"}
            ),
            self._check("models", "models-check"),
            self._check("lint", "lint"),
        ]

    def _steps(self) -> list[Job]:
        """Each comes after those that it needs. Most tests wait for the first, so it does not give way."""
        plain = [f"BUILD={self._build}"]
        address = [f"BUILD={self._address}", "SANITIZE=address,undefined"]
        # This build compiles each file alone, which shows a missing include.
        thread = [f"BUILD={self._thread}", "SANITIZE=thread", "UNITY=1"]
        make = ["make", f"JOBS={self._cores}"]
        # Several idle builds run at once, and more compilers would only crowd out the simulators.
        idle = ["make", f"JOBS={(self._cores + 1) // 2}"]
        some, more = Demand(self._cores / 8, idle=True), Demand(self._cores / 4, idle=True)
        steps = [
            Job("programs", [*make, "test-programs", *plain], Demand(self._cores / 8)),
            Job("clients-install", [*make, "clients"], Demand(0.25)),
            Job("kubernetes-install", [*make, "kubernetes"], Demand(0.25)),
            Job("build-tests", [*idle, "build-tests", *plain], some, needs=("programs",)),
            Job("thread-programs", [*idle, "test-programs", *thread], more),
            Job("address-programs", [*idle, "test-programs", *address], more),
            Job("address-tests", [*idle, "build-tests", *address], more, needs=("address-programs",)),
            Job("releases", [*idle, "releases"], some),
        ]
        return [replace(step, prepares=True) for step in steps]

    def _ctests(self, name: str, build: Path, need: str) -> Job:
        command = ["ctest", "--test-dir", str(build), "--show-only=json-v1"]
        return FindCtests(name, command, Demand(0.25), needs=(need,), prepares=True, choice=self._choice)

    def _pytests(
        self,
        name: str,
        arguments: list[str],
        needs: list[str],
        env: dict[str, str] | None = None,
        demand_of: Callable[[str, str], Demand] = demands.plain,
    ) -> Job:
        return FindPytests(
            name,
            [*PYTEST, "--collect-only", "-qq", *arguments],
            Demand(0.25),
            {"PYTHONPATH": str(ROOT / "scripts"), "QUORATE": f"{self._build}/quorate", **(env or {})},
            needs=tuple(needs),
            apart=True,
            prepares=True,
            choice=self._choice,
            demand_of=demand_of,
        )

    def _sanitized(self, name: str, arguments: list[str], need: str, env: dict[str, str]) -> Job:
        return self._pytests(name, arguments, [need], env, demands.sanitized)

    def _check(self, name: str, target: str) -> Job:
        command = ["make", f"JOBS={self._cores}", target]
        return Job(name, command, Demand(self._cores / 8, idle=True), seconds=durations.expected(name))
