"""follow[:SECONDS] runs with and without a following backup, three times each, for 10 s by default."""

import re
import time

from harness.process import Process

from ..shard import LargeShard, until


def run(shard: LargeShard, seconds: str = "10") -> None:
    cluster = shard.cluster
    folder = cluster.dir.parent / "followed"
    backup = Process(folder.with_suffix(".log"))

    def lags() -> list[float]:
        return list(map(float, re.findall(r"lag ([0-9.]+) s", backup.log())))

    def measure(name: str, processes: list[Process]) -> None:
        before, seen = [process.cpu_seconds() for process in processes], len(lags())
        with shard.timed(name) as span:
            time.sleep(float(seconds))
            cores = (
                (process.cpu_seconds() - had) / float(seconds) for process, had in zip(processes, before)
            )
            span.note = "with " + ", ".join(f"{share:.3f}" for share in cores) + " cores"
            span.note += f", and a lag of up to {max(lags()[seen:])} s" if backup.running else ""

    def catch_up() -> None:
        backup.spawn([cluster.program, "backup", cluster.address, str(folder), "--follow"], cluster.env)
        seen = len(lags())
        with shard.timed("catching up" if seen else "first bases"):
            until(lambda: min(lags()[seen:], default=1) < 1, "the backup to catch up")

    try:
        for _ in range(3):
            catch_up()
            measure("followed", [*cluster.copies(), backup])
            backup.kill()
            measure("not followed", [*cluster.copies()])
    finally:
        backup.kill()
