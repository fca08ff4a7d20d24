"""A script reads a value of 30 MB and makes a changed copy of it five times, keeping one at a time. It never holds 128 MiB, so it must finish.
The control collects its garbage by hand."""

from kit import CONTROL, C, cluster, end, owner

with cluster(shards=1, settings=["script-time=20s"]) as (root, nodes):
    c = C(owner(nodes, "k")[0]["port"], 60)
    c("SETRANGE", "k", 30_000_000, "x")
    got = c(
        "EVAL",
        "local s = redis.call('GET', KEYS[1]) local n for i = 1, 5 do n = #(s .. i) %s end return n"
        % ("collectgarbage()" if CONTROL else ""),
        1,
        "k",
    )
    end(got == 30_000_002, f"the script gave {got!r}")
