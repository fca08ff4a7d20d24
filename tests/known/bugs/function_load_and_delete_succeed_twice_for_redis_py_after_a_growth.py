"""A cluster has grown by a shard. Later, two new redis-py clients with current maps each load the same library without REPLACE, and each delete it.
Right outcome: the second load and the second deletion fail, as with Redis. In the control the cluster has not grown. It needs VALKEY_BIN."""

import os
import subprocess
import time

from kit import CONTROL, Fleet, end, tool

PROGRAM = """
import redis
clients = [redis.RedisCluster(host="127.0.0.1", port=9000) for _ in range(2)]
for change in (lambda c: c.function_load("#!lua name=fares\\nredis.register_function('f', function() return 1 end)"), lambda c: c.function_delete("fares")):
    for client in clients:
        try:
            change(client)
            print("ok")
        except redis.RedisError as error:
            print(error)
"""
with Fleet() as fleet:
    fleet.create(range(9000, 9009), "--replicas", 2, "--shards", 2)
    assert CONTROL or tool("reshard", "127.0.0.1:9000", "--shards", 3, "--yes")[0] == 0
    time.sleep(35)
    said = subprocess.check_output(
        [os.environ["VALKEY_BIN"] + "/python", "-c", PROGRAM], text=True
    ).splitlines()
    end([line == "ok" for line in said] == [True, False] * 2, f"load, load, delete and delete gave {said}")
