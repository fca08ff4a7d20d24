"""redis-py is idle through a resharding from one shard to two, and then runs FUNCTION LOAD REPLACE. If that succeeds, every key
must get the new code. With --control the client connects after the resharding."""

import subprocess
import time

from commands_kit import PYTHON, must, up
from kit import CONTROL, end

CLIENT = """
import redis, sys
connect = lambda: redis.RedisCluster('127.0.0.1', 9000)
library = lambda version: f"#!lua name=fares\\nredis.register_function('fare', function() return {version} end)"
r = connect()
r.function_load(library(1))
print('loaded', flush=True)
input()
r = connect() if sys.argv[1] == 'True' else r
try:
    r.function_load(library(2), replace=True)
except (redis.RedisError, redis.exceptions.RedisClusterException):
    sys.exit(print('failed', 0))
print('succeeded', [r.fcall('fare', 1, f'trip:{i}') for i in range(1000)].count(1))
"""
with up("--shards", 1, "--spares", 3):
    client = subprocess.Popen(
        [PYTHON, "-c", CLIENT, str(CONTROL)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert client.stdout.readline() == "loaded\n"
    must("reshard", "127.0.0.1:9000", "--shards", 2, "--yes")
    time.sleep(4)
    outcome, old = client.communicate("\n", 60)[0].split()
end(old == "0", f"the load {outcome}, and {old} of 1000 keys then got the old code")
