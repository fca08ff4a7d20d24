"""During `migrate --follow` to Valkey, of keys that expire, another client deletes a key at the target, whose primary dies before the
next audit. A replica counts expiries as deletions. Right: the migration fails (X5). In the control no key expires."""

import signal

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), tk.Programs(root) as programs:
    tk.fill(
        tk.primary(nodes, "a"),
        [("SET", "wallet", 100), ("SET", "hold", 1, *([] if kit.CONTROL else ["EX", 30]))],
    )
    old = programs.valkey(6400)
    programs.valkey(6401, "--replicaof", "127.0.0.1", 6400)
    assert kit.until(lambda: "state=online" in kit.ask(6400, "INFO", "replication"), 20)
    migration = programs.tool("migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:6400", "--follow")
    assert migration.says("Ready"), migration.text()
    migration.send_signal(signal.SIGSTOP)
    assert kit.C(6400).pipeline([("DEL", "wallet"), ("WAIT", 1, 5000)]) == [1, 1]
    old.kill()
    assert kit.ask(6401, "REPLICAOF", "NO", "ONE") == "OK"
    migration.send_signal(signal.SIGCONT)
    assert kit.until(lambda: migration.poll() is not None or kit.ask(6401, "EXISTS", "wallet"), 30), (
        migration.text()
    )
    kit.end(
        not kit.ask(6401, "EXISTS", "wallet"),
        f"the migration's exit status is {migration.poll()}, and the deleted key holds {kit.ask(6401, 'GET', 'wallet')}",
    )
