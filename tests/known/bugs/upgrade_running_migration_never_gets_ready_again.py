"""The `migrate --follow` of 0.2.1 keeps a way back to Valkey while the nodes are upgraded, since tools go last. Clients publish messages.
Right: once the upgrade has ended, that migration can still cut over, or it ends and says why."""

import os
import signal
import time

import kit
import tools_kit as tk

EARLIER = os.environ["QUORATE_EARLIER"]
with (
    kit.cluster(EARLIER, shards=1, settings=["maxmemory=200mb"]) as (root, nodes),
    tk.Programs(root) as programs,
):
    tk.fill(tk.primary(nodes, "a"), (("SET", f"wallet:{i}", os.urandom(100)) for i in range(100_000)))
    programs.valkey(6400)
    migration = programs.start(
        EARLIER, "migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:6400", "--follow"
    )
    assert migration.says("Ready"), migration.text()
    for node in nodes:
        tk.upgrade(programs, node, EARLIER if kit.CONTROL else kit.QUORATE)  # The control only restarts them.
    assert kit.CONTROL or kit.until(lambda: kit.status(9000)["protocol_level"] == 3, 30)
    for tick in range(250):
        kit.ask(9000, "PUBLISH", "trips", "started")
        time.sleep(0.1)
        if tick in (100, 150, 200):
            migration.send_signal(signal.SIGINT)
        if migration.poll() is not None:
            break
    text = migration.text()
    kit.end(
        migration.poll() is not None,
        f"{text.count('Still following')} of 3 cut-overs were refused, and the last line is: {text.splitlines()[-1]}",
    )
