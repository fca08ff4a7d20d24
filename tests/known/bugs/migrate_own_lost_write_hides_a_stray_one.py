"""During `migrate --follow` to Valkey, another client unlinks a key at the target, whose primary dies before the next audit.
An UNLINK of the migration's own is lost with it, so the counts agree. Right: the migration fails. In the control it loses no write."""

import signal

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), tk.Programs(root) as programs:
    tk.fill(tk.primary(nodes, "a"), [("SET", "wallet", 100), ("SET", "hold", 1)])
    old = programs.valkey(6400)
    programs.valkey(6401, "--replicaof", "127.0.0.1", 6400)
    assert kit.until(lambda: "state=online" in kit.ask(6400, "INFO", "replication"), 20)
    migration = programs.tool("migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:6400", "--follow")
    assert migration.says("Ready"), migration.text()
    migration.send_signal(signal.SIGSTOP)
    assert kit.C(6400).pipeline([("UNLINK", "wallet"), ("WAIT", 1, 5000)]) == [1, 1]
    old.kill()
    assert kit.CONTROL or tk.primary(nodes, "a")("DEL", "hold") == 1
    assert kit.ask(6401, "REPLICAOF", "NO", "ONE") == "OK"
    migration.send_signal(signal.SIGCONT)
    assert kit.until(lambda: migration.poll() is not None or kit.ask(6401, "GET", "wallet"), 30), (
        migration.text()
    )
    kit.end(
        kit.ask(6401, "GET", "wallet") is None,
        f"the migration's exit status is {migration.poll()}, and the key holds {kit.ask(6401, 'GET', 'wallet')}",
    )
