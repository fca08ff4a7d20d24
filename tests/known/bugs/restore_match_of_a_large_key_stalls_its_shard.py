"""`restore --match` puts back one sorted set of five million members, while a client writes to a key of another slot.
Right: that client is served meanwhile, as it is when `--slots` restores the same key."""

import time

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=1gb"]) as (root, nodes), tk.Programs(root) as programs:
    c = tk.primary(nodes, "a")
    adding = "for j = 1, 2000 do redis.call('ZADD', KEYS[1], j * 7919 % 2000 + ARGV[1] / 1e4, 'driver:' .. ARGV[1] .. ':' .. j) end"
    tk.fill(c, (("EVAL", adding, 1, "drivers", i) for i in range(2500)), 4)
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    c("UNLINK", "drivers")
    time.sleep(3)
    which = ("--slots", tk.slot("drivers")) if kit.CONTROL else ("--match", "drivers")
    restore = programs.tool("restore", "127.0.0.1:9000", root / "backup", *which, "--replace", "--yes")
    worst, errors = 0, set()
    while restore.poll() is None:
        start = time.time()
        if (reply := c("SET", "hold:1", 250)) != "OK":
            errors.add(reply.split()[0])
        worst = max(worst, time.time() - start)
        time.sleep(0.01)
    kit.end(
        worst < 2 and not errors,
        f"the restore exited with {restore.poll()}; a write to another slot waited {worst:.1f} s, with errors {sorted(errors)}",
    )
