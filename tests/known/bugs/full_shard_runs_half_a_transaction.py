"""At maxmemory a transaction must be refused whole, also when its growing write is in a function or script.

MULTI, FCALL that credits a balance, DEL of the hold, EXEC, on a full shard. Both must happen or neither.
The same is tried with EVAL. With --control the credit is a plain INCRBY.
"""

from kit import CONTROL, C, ask, cluster, end, owner

LIBRARY = "#!lua name=fares\nredis.register_function('credit', function(k, a) return redis.call('INCRBY', k[1], a[1]) end)"
BODY = "return redis.call('INCRBY', KEYS[1], ARGV[1])"
CREDITS = {
    "FCALL": ("FCALL", "credit"),
    "EVAL with flags": ("EVAL", "#!lua\n" + BODY),
    "EVAL": ("EVAL", BODY),
}

with cluster(shards=1, settings=["maxmemory=16mb"]) as (root, nodes):
    port = owner(nodes, "{r}")[0]["port"]
    assert ask(port, "FUNCTION", "LOAD", LIBRARY) == "fares"
    for name in CREDITS:
        assert ask(port, "MSET", "{r}:hold:" + name, 250, "{r}:balance:" + name, 0) == "OK"
    assert any(ask(port, "SET", f"filler:{i}", b"x" * (1 << 20)) != "OK" for i in range(64))
    halves = []
    for name, start in CREDITS.items():
        hold, balance = "{r}:hold:" + name, "{r}:balance:" + name
        credit = ("INCRBY", balance, 250) if CONTROL else (*start, 1, balance, 250)
        reply = C(port).pipeline([("MULTI",), credit, ("DEL", hold), ("EXEC",)])[-1]
        state = ask(port, "MGET", hold, balance)
        print(f"{name}: EXEC gave {reply!r}; the hold and the balance are {state}")
        if state not in (["250", "0"], [None, "250"]):
            halves.append(name)
    end(not halves, f"{len(halves)} of {len(CREDITS)} transactions deleted the hold without the credit")
