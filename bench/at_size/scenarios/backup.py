"""backup[:GBITS] backs the cluster up, on links of that speed."""

import shutil

from ..ballast import PATIENCE
from ..shard import LargeShard


def run(shard: LargeShard, gigabits: str = "0") -> None:
    cluster = shard.cluster
    folder = cluster.dir.parent / "backup"
    shutil.rmtree(folder, ignore_errors=True)
    shard.machines.cap(float(gigabits))
    with shard.timed(f"backup:{gigabits}") as span:
        cluster.run("backup", cluster.address, folder, timeout=PATIENCE)
        span.note = f"for {sum(path.stat().st_size for path in folder.iterdir()) / 1e9:.2f} GB"
    shard.machines.cap(0)
