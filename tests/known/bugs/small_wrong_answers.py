"""Five small requests that Valkey 9.1 and Redis 8.8 answer, and for which the manual lists no difference.

With --control each is sent without its trigger.
"""

import time

from kit import CONTROL, C, ask, cluster, end, owner

with cluster(shards=1) as (root, nodes):
    port = owner(nodes, "k")[0]["port"]
    c, got = C(port), {}

    c.send(("BLPOP", "queue", 0.3))
    time.sleep(0.1)
    ask(port, "SET", "other" if CONTROL else "queue", "text")
    got["a BLPOP that times out after its key became a string"] = c.read(), None

    first = ("EVAL", "return 1", 0)
    if CONTROL:
        c(*first)
    reply = c.pipeline([("MULTI",), first, ("EVAL", "return redis.call('SET', 'k', 'v')", 0), ("EXEC",)])[-1]
    got["a script with no declared key, after a new script in one MULTI"] = reply, [1, "OK"]

    size = 2_000_000 if CONTROL else 6_000_000
    got["cmsgpack.unpack of one string of 6 MB"] = (
        c("EVAL", f"return #cmsgpack.unpack(cmsgpack.pack(string.rep('x', {size})))", 0),
        size,
    )

    depth = 30 if CONTROL else 40
    got["cmsgpack.unpack of 40 nested arrays"] = (
        c("EVAL", "return #cmsgpack.unpack(ARGV[1])", 0, b"\x91" * depth + b"\x01"),
        1,
    )

    old = "string.gmatch" if CONTROL else "string.gfind"
    loop = (
        "for _, v in pairs({1}) do n = n + v end"
        if CONTROL
        else "table.foreach({1}, function(_, v) n = n + v end)"
    )
    got["table.foreach and string.gfind"] = (
        c("EVAL", f"local n = 0 {loop} for _ in {old}('a', 'a') do n = n + 1 end return n", 0),
        2,
    )

    wrong = [name for name, (reply, right) in got.items() if reply != right]
    for name in wrong:
        print(f"{name}: {got[name][0]!r}, and not {got[name][1]!r}")
    end(not wrong, f"{len(wrong)} of {len(got)} answers are wrong")
