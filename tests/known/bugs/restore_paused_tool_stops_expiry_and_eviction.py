"""A `restore --match` of values of 4 MB freezes halfway. The operator runs the restore again, and that one ends.
Right: the shard then frees expired keys and evicts as usual, so a stream of short-lived cache keys is never refused."""

import os
import signal
import time

import kit
import tools_kit as tk

with (
    kit.cluster(shards=1, settings=["maxmemory=200mb", "evictable-keys=cache:*"]) as (root, nodes),
    tk.Programs(root) as programs,
):
    c = tk.primary(nodes, "a")

    def expired():
        return int(c("INFO", "stats").split("expired_keys:")[1].split()[0])

    def expiry_runs():
        before = expired()
        c("SET", f"probe:{time.time()}", 1, "PX", 1)
        return kit.until(lambda: expired() > before, 2)

    tk.fill(c, (("SET", f"map:{i}", os.urandom(4_000_000)) for i in range(25)), 1)
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    restore = ("restore", "127.0.0.1:9000", root / "backup", "--match", "map:*", "--replace", "--yes")
    c("FLUSHALL")
    first = programs.tool(*restore)
    assert kit.until(lambda: c("DBSIZE") > 0, 30), first.text()
    for freezes in range(1, 200):  # It looks for a moment at which a value is on its way.
        first.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        if first.poll() is not None or not expiry_runs():
            break
        first.send_signal(signal.SIGCONT)
        time.sleep(0.003)
    if kit.CONTROL:  # The first command is dead.
        first.kill()
    tk.must(*restore)
    refused = 0
    for batch in range(200):
        replies = c.pipeline(
            [("SET", f"cache:{batch}:{i}", os.urandom(10_000), "PX", 500) for i in range(100)]
        )
        refused += sum(isinstance(reply, kit.Error) for reply in replies)
        time.sleep(0.05)
    time.sleep(30)
    write = c("SET", "hold:1", 250)
    kit.end(
        write == "OK",
        f"at freeze {freezes}: {refused} of 20000 writes were refused; 30 s later the shard has {c('DBSIZE')} keys, and a write gets {write[:30]}",
    )
