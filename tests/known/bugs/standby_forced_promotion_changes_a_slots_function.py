"""A new version of a function is loaded at one of a source's two shards. The source dies, and its standby of one shard is promoted.
Right: each slot runs the code that it ran before. The control loads the new version at both shards."""

import kit
from standby_kit import EAST, WEST, at, kill, must, pair
from tools_kit import primary

KEYS = ["a", "b"]


def load(key, fare):
    code = f"#!lua name=fares\nredis.register_function('fare', function() return {fare} end)"
    c = primary(east, key)
    replies = c.pipeline([("FUNCTION", "LOAD", "REPLACE", code), ("SET", key, fare), ("WAITSTANDBY", 30000)])
    assert replies == ["fares", "OK", 1], replies


def fares(port):
    replies = [kit.ask(port, "FCALL", "fare", 1, key) for key in KEYS]
    assert set(replies) <= {100, 250}, replies
    return replies


with pair(east_shards=2, replicas=0) as (_, east, _, west):
    for key in KEYS:
        load(key, 100)
    for key in KEYS if kit.CONTROL else KEYS[:1]:
        load(key, 250)
    before = fares(EAST)
    kill(east)
    must("promote", at(WEST), "--source-gone", "--yes")
    after = fares(WEST)
kit.end(before == after, f"two slots' calls gave {before} before the promotion, and {after} after it")
