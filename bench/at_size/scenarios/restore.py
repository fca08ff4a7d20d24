"""restore loads the last backup into a second cluster, of one shard, since it would undo the traffic's writes."""

import contextlib
import shutil

from harness import Cluster, Ports

from .. import ballast
from ..shard import LargeShard


def run(shard: LargeShard) -> None:
    source = shard.cluster
    with (
        contextlib.closing(Ports()) as ports,
        contextlib.closing(
            Cluster(source.dir.parent / "restored", ports, source.settings, source.env)
        ) as target,
    ):
        target.program = source.program
        target.start([shard.machines.add_node(target, machine) for machine in (5, 6, 7)])
        target.create(1, replicas=2)
        with shard.timed("restore"):
            target.run(
                "restore", target.address, source.dir.parent / "backup", "--yes", timeout=ballast.PATIENCE
            )
        shutil.copy(source.dir / "samples", target.dir)
        ballast.check(target)
    shutil.rmtree(target.dir)
