"""spare adds one."""

from ..shard import LargeShard


def run(shard: LargeShard) -> None:
    shard.add_spare()
