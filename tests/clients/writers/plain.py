"""python plain.py LIBRARY PROFILE KEY PORT   Clients that are used only through a gateway. See ../application.py."""

import asyncio
import inspect
import sys

import redis
import redis.asyncio


async def main(library, _profile, key, port):
    connect = {"plain": redis.Redis, "asyncio": redis.asyncio.RedisCluster}[library]
    client = connect(host="127.0.0.1", port=int(port))
    while True:
        try:
            value = client.incr(key)
            print("ok", await value if inspect.isawaitable(value) else value, flush=True)
        except Exception as error:
            print("error", repr(error), flush=True)
        await asyncio.sleep(0.01)


asyncio.run(main(*sys.argv[1:]))
