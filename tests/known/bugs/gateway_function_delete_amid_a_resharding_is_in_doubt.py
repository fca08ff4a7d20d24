"""A gateway's client loads and deletes a library again and again, while the cluster grows and shrinks. Nothing fails.
Right: no command gets INDOUBT. The control has no resharding."""

import time

import kit
import tools_kit as tk

CODE = "#!lua name=fares\nredis.register_function('fare', function() return 1 end)"
NODES = list(range(9000, 9006))
with kit.Fleet() as fleet, tk.Programs(fleet.root) as programs:
    fleet.create(NODES, "--replicas", 0, "--shards", 2)
    with kit.gw([{"port": port} for port in NODES]) as gateway:
        c, doubts, limit, grow = kit.C(gateway.port, 60), set(), time.time() + 15, True
        while not doubts and time.time() < limit:
            shards = 6 if grow and not kit.CONTROL else 2
            reshard, grow = programs.tool("reshard", "127.0.0.1:9000", "--shards", shards, "--yes"), not grow
            while reshard.poll() is None and not doubts and time.time() < limit:
                replies = c("FUNCTION", "LOAD", CODE), c("FUNCTION", "DELETE", "fares")
                doubts = {reply for reply in replies if reply.startswith("INDOUBT")}
kit.end(not doubts, f"replies in doubt: {doubts or 'none'}")
