"""Stock clients that are set to read from replicas alone get their own latest write."""

import subprocess
from pathlib import Path

import pytest
from application import PROGRAMS

REDIS_PY = """
import sys, redis.cluster as c
db = c.RedisCluster("127.0.0.1", int(sys.argv[1]), load_balancing_strategy=c.LoadBalancingStrategy.RANDOM_REPLICA)
for n in range(100):
    db.set(f"k{n % 7}", n)
    assert int(db.get(f"k{n % 7}")) == n
"""
IOREDIS = """
const db = new (require("ioredis").Cluster)([{ port: +process.argv[1] }], { scaleReads: "slave" });
(async () => {
  for (let n = 0; n < 100; n++) {
    await db.set(`k${n % 7}`, n);
    require("assert").equal(await db.get(`k${n % 7}`), n);
  }
  db.disconnect();
})();
"""


@pytest.mark.parametrize(
    "command", [[PROGRAMS / "python", "-c", REDIS_PY], ["node", "-e", IOREDIS]], ids=["redis-py", "ioredis"]
)
def test_a_client_that_reads_only_from_replicas_sees_its_writes(cluster, command):
    def gets():
        return sum(int(node.info("stats")["reads_forwarded"]) for node in cluster.nodes)

    before = gets()
    subprocess.run([*command, str(cluster.nodes[0].port)], cwd=Path(__file__).parent, check=True, timeout=60)
    assert gets() - before >= 100
