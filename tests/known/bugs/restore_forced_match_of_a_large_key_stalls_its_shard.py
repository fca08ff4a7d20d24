"""`restore --match --force` puts back one sorted set of three million members, while a client writes to a key of another slot.
Right: no write of that client waits for a second. The control restores the same key with --slots."""

import time

import kit
import tools_kit as tk

ADD = (
    "for j = 1, 2000 do redis.call('ZADD', KEYS[1], ARGV[1] * 2000 + j, 'driver:' .. ARGV[1] .. ':' .. j) end"
)
with (
    kit.cluster(shards=1, replicas=0, settings=["maxmemory=1gb"]) as (root, nodes),
    tk.Programs(root) as programs,
):
    c = tk.primary(nodes, "drivers")
    tk.fill(c, (("EVAL", ADD, 1, "drivers", i) for i in range(1500)), 20)
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    assert c("UNLINK", "drivers") == 1
    which = ("--slots", tk.slot("drivers")) if kit.CONTROL else ("--match", "drivers", "--force")
    restore = programs.tool("restore", "127.0.0.1:9000", root / "backup", *which, "--replace", "--yes")
    worst = 0
    while restore.poll() is None:
        began = time.time()
        c("SET", "hold", 250)
        worst = max(worst, time.time() - began)
        time.sleep(0.01)
    assert restore.returncode == 0, restore.text()
kit.end(worst < 1, f"a write to another slot waited {worst:.1f} s")
