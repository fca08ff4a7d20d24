"""redis-py with its cache on. For each line of input it prints the value of that key."""

import sys

import redis
from redis.cache import CacheConfig

kind, port = sys.argv[1:]
make = redis.Redis if kind == "gateway" else redis.RedisCluster
client = make(host="127.0.0.1", port=int(port), protocol=3, cache_config=CacheConfig(), decode_responses=True)
for key in sys.stdin:
    print(client.get(key.strip()), flush=True)
