"""python writer.py PROFILE KEY PORT...   See ../application.py."""

import sys
import time

from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry

profile, key, *ports = sys.argv[1:]
tuned = {"socket_timeout": 1, "socket_connect_timeout": 1, "retry": Retry(NoBackoff(), 0)}
seeds = [ClusterNode("127.0.0.1", int(port)) for port in ports]
client = RedisCluster(startup_nodes=seeds, **(tuned if profile == "tuned" else {}))

while True:
    try:
        print("ok", client.incr(key), flush=True)
    except Exception as error:
        print("error", repr(error), flush=True)
    time.sleep(0.01)
