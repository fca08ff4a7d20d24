"""A run of `quorate bench` against a shard, with the servers' CPU time over exactly the measured span."""

import bisect
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from harness import BenchRun, wait_until

from .servers import Shard

Figures = dict[str, float]


@dataclass(frozen=True)
class Setup:
    seconds: float
    keys: int
    threads: int
    profile: str | None = None  # Where `perf record` puts the profile of the measured span.


class Load:
    """Its constructor preloads the keys, calls `prepare`, and returns once the traffic has begun."""

    def __init__(
        self, shard: Shard, setup: Setup, options: str, prepare: Callable[[], object] = lambda: None
    ) -> None:
        self._shard = shard
        defaults = {
            "--duration": setup.seconds,
            "--keys": setup.keys,
            "--threads": setup.threads,
            "--warmup": 0.5,
            "--timeout": 20,
        }
        words = options.split()
        words += [f"{name}={value}" for name, value in defaults.items() if name not in words]
        self._bench = BenchRun([shard.address(), "--await-input", *words], shard.folder / "bench")
        self._bench.after_preload(
            lambda: (wait_until(shard.at_rest, "the preload's compaction", 300), prepare())
        )
        self._bench.wait_running()

        self._cpu = [(time.time(), shard.cpu_seconds())]
        self._sampler = threading.Thread(target=self._sample_cpu, daemon=True)
        self._sampler.start()
        if setup.profile:
            pids = ",".join(str(process.pid) for process in shard.processes)
            perf = [
                "perf",
                "record",
                "-q",
                "-g",
                "-o",
                setup.profile,
                "-p",
                pids,
                "--",
                "sleep",
                str(setup.seconds),
            ]
            subprocess.run(perf, check=True)

    def _sample_cpu(self) -> None:
        while self._bench.running:
            time.sleep(0.01)
            try:
                self._cpu.append((time.time(), self._shard.cpu_seconds()))
            except OSError:
                continue  # A server is being replaced.

    def _cpu_at(self, moment: float) -> float:
        after = min(max(bisect.bisect(self._cpu, (moment, 0.0)), 1), len(self._cpu) - 1)
        (start, low), (end, high) = self._cpu[after - 1 : after + 1]
        return low + (high - low) * (moment - start) / (end - start)

    def stop(self) -> None:
        self._bench.signal(signal.SIGINT)

    def report(self) -> dict[str, Any]:
        """Waits for the end. A wrong answer or a failed operation voids the run."""
        report = self._bench.finish(stop=False, timeout=None)
        self._sampler.join()
        if report["errors"]:
            raise RuntimeError(self._bench.log())
        return report

    def figures(self) -> Figures:
        report = self.report()
        start = report["start_unix_s"]
        cpu = self._cpu_at(start + report["seconds"]) - self._cpu_at(start)
        return {
            "ops/cpu-s": report["operations"] / cpu,
            "ops/s": report["ops_per_second"],
            "p50 ms": report["all"]["p50_ms"],
            "read p50": report["reads"]["p50_ms"],
            "p99 ms": max(report["reads"]["p99_ms"], report["writes"]["p99_ms"]),
            "p99.9 ms": max(report["reads"]["p999_ms"], report["writes"]["p999_ms"]),
            "max ms": max(report["reads"]["max_ms"], report["writes"]["max_ms"]),
        }
