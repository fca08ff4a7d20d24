"""A migration from Redis 7.0 must not make the source's cold keys look freshly used. With --control there is none."""

import subprocess
import time

from kit import CONTROL, C, cluster, end, tool, until

with cluster(shards=1) as (root, nodes):
    source = subprocess.Popen(["redis-server", "--port", "8980", "--save", ""], stdout=subprocess.DEVNULL)
    try:
        assert until(lambda: C(8980)("SET", "cold", 1) == "OK", 10)
        time.sleep(6)
        if not CONTROL:
            done = tool("migrate", "--from", "127.0.0.1:8980", "--to", "127.0.0.1:9000")
            assert done[0] == 0, done
        idle = C(8980)("OBJECT", "IDLETIME", "cold")
    finally:
        source.kill()
    end(idle >= 5, f"the key has been idle for {idle} s")
