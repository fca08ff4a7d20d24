"""A source's two shards differ in a function, and become one. The source dies, and its standby of two shards is promoted.
Right: each slot runs the code that it ran before. In the control both shards have the same code."""

import signal

import kit
from standby_kit import EAST, WEST, at, must, pair
from tools_kit import primary

FARES = {"a": 250, "b": 250 if kit.CONTROL else 100}


def fares(port):
    replies = [kit.ask(port, "FCALL", "fare", 1, key) for key in FARES]
    assert set(replies) <= {100, 250}, replies
    return replies


def confirm(key, *commands):
    assert primary(east, key).pipeline([*commands, ("SET", key, 1), ("WAITSTANDBY", 30000)])[-2:] == ["OK", 1]


with pair(east_shards=2, west_shards=2, replicas=0) as (_, east, _, west):
    for key, fare in FARES.items():
        code = f"#!lua name=fares\nredis.register_function('fare', function() return {fare} end)"
        confirm(key, ("FUNCTION", "LOAD", code))
    must("reshard", at(EAST), "--shards", 1, "--yes")
    for key in FARES:
        confirm(key)
    before = fares(EAST)
    kit.signal_all(east, signal.SIGKILL)
    must("promote", at(WEST), "--source-gone", "--yes")
    after = fares(WEST)
kit.end(before == after, f"two slots' calls gave {before} before the promotion, and {after} after it")
