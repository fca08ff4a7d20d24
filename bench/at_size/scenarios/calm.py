"""calm[:SECONDS] runs with no fault, for 10 s by default."""

import time

from ..shard import LargeShard


def run(shard: LargeShard, seconds: str = "10") -> None:
    with shard.timed("calm"):
        time.sleep(float(seconds))
