"""A transaction holds CONFIG SET and a script that passes `script-time`. EXECABORT means that nothing happened, so the setting must be as it was.
The control's script ends at once."""

from kit import CONTROL, C, cluster, end, owner

with cluster(shards=1) as (root, nodes):
    c = C(owner(nodes, "k")[0]["port"])
    before = c("CONFIG", "GET", "maxmemory")[1]
    got = c.pipeline(
        [
            ["MULTI"],
            ["CONFIG", "SET", "maxmemory", "77mb"],
            ["EVAL", "return 1" if CONTROL else "while true do end", 0],
            ["EXEC"],
        ]
    )[-1]
    after = c("CONFIG", "GET", "maxmemory")[1]
    end(
        not str(got).startswith("EXECABORT") or after == before,
        f"EXEC gives {str(got)[:70]}; maxmemory went from {before} to {after}",
    )
