"""A Valkey source is fenced by this release, and `quorate unfence` of 0.3.0 lifts the fence. It reads the random multiple as "the lag was 0", and so turns min-replicas-to-write off.
Right: min-replicas-max-lag is 10 again. In the control this release lifts the fence."""

import signal
import subprocess

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), tk.Programs(root) as programs:
    programs.valkey(6400)
    migration = programs.tool("migrate", "--from", "127.0.0.1:6400", "--to", "127.0.0.1:9000", "--follow")
    assert migration.says("Ready"), migration.text()
    migration.send_signal(signal.SIGINT)
    assert migration.wait(30) == 0
    subprocess.run(
        [kit.QUORATE if kit.CONTROL else kit.RELEASE_0_3_0, "unfence", "127.0.0.1:6400"],
        check=True,
    )
    lag = kit.ask(6400, "CONFIG", "GET", "min-replicas-max-lag")[1]
    kit.end(lag == "10", f"min-replicas-max-lag was 10, and is {lag}")
