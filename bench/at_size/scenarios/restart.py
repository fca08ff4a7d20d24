"""restart:clean|kill|reboot|empty[:SECONDS] stops the primary, and starts it again after 1 s by default."""

import time

from ..shard import LargeShard, until


def run(shard: LargeShard, how: str, seconds: str = "1") -> None:
    assert how in ("clean", "kill", "reboot", "empty"), __doc__
    node = shard.cluster.primary()
    with shard.timed(f"stop:{how}"):
        if how == "clean":
            node.terminate()
        node.kill()
        until(lambda: node not in shard.cluster.copies(), "the shard to go on without it")
    time.sleep(float(seconds))
    if how == "reboot":
        shard.reboot(node)
    if how == "empty":
        shard.wipe(node)
    shard.bring_back(node, f"restart:{how}")
