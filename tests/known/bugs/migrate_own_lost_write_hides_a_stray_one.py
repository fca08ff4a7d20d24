"""During `migrate --follow` to Valkey, another client sets a key at the target, whose primary dies before the next audit.
A SET of the migration's own is lost with it, so the counts agree. Right: the migration fails. In the control it loses no write."""

import signal

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), tk.Programs(root) as programs:
    tk.fill(tk.primary(nodes, "a"), [("SET", "wallet", 100)])
    old = programs.valkey(6400)
    programs.valkey(6401, "--replicaof", "127.0.0.1", 6400)
    assert kit.until(lambda: "state=online" in kit.ask(6400, "INFO", "replication"), 20)
    migration = programs.tool("migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:6400", "--follow")
    assert migration.says("Ready"), migration.text()
    migration.send_signal(signal.SIGSTOP)
    assert kit.C(6400).pipeline([("SET", "wallet", 250), ("WAIT", 1, 5000)]) == ["OK", 1]
    old.kill()
    assert kit.CONTROL or tk.primary(nodes, "a")("SET", "hold", 1) == "OK"
    assert kit.ask(6401, "REPLICAOF", "NO", "ONE") == "OK"
    migration.send_signal(signal.SIGCONT)
    assert kit.until(lambda: migration.poll() is not None or kit.ask(6401, "GET", "wallet") != "250", 30), (
        migration.text()
    )
    kit.end(
        kit.ask(6401, "GET", "wallet") == "250",
        f"the migration's exit status is {migration.poll()}, and the key holds {kit.ask(6401, 'GET', 'wallet')}",
    )
