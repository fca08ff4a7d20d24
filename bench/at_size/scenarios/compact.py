"""compact has every copy write a snapshot."""

from ..ballast import compact
from ..shard import LargeShard


def run(shard: LargeShard) -> None:
    with shard.timed("compact"):
        compact(shard.cluster.copies())
