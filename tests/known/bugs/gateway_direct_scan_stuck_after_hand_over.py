"""A cluster client that scans must get over a hand-over.

Needs redis-py 7, in the python of the folder VALKEY_BIN. A sweeper connects straight to the nodes, with the settings of
docs/clients.md, and runs scan_iter() again and again. One shard is handed to a replica. Right: a scan lists all 300 keys again
within 20 s. With --control there is no hand-over.
"""

import os
import subprocess
from pathlib import Path

from kit import CONTROL, ask, cluster, end, owner, until

SWEEPER = """
import sys, time
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry
r = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]), socket_timeout=1, socket_connect_timeout=1, retry=Retry(NoBackoff(), 0))
print(len(set(r.scan_iter())), flush=True)
input()
limit, tries = time.time() + 20, 0
while time.time() < limit:
    tries += 1
    try:
        outcome = len(set(r.scan_iter()))
        break
    except Exception as error:
        outcome = f"{type(error).__name__}: {error}"
    time.sleep(1)
print(f"{outcome} (try {tries})")
"""
with cluster() as (root, nodes):
    for i in range(300):
        ask(nodes[0]["port"], "SET", f"trip:{i}", i)
    with subprocess.Popen(
        [Path(os.environ["VALKEY_BIN"]) / "python", "-c", SWEEPER, str(nodes[0]["port"])],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as sweeper:
        assert sweeper.stdout.readline().strip() == "300"
        if not CONTROL:
            primary, replicas = owner(nodes, "trip:0")
            assert ask(replicas[0]["port"], "CLUSTER", "FAILOVER") == "OK"
            assert until(lambda: owner(nodes, "trip:0")[0] != primary, 10)
        outcome = sweeper.communicate("\n", 60)[0].strip()
    end(outcome.startswith("300 "), f"the last scan gave {outcome}")
