"""A client asks a gateway for a key while `migrate --follow` holds the cluster.
Right: the refusal comes within 3 s. The control asks a node."""

import time

import kit
import tools_kit as tk

with (
    kit.cluster(shards=1, replicas=0) as (root, nodes),
    tk.Programs(root) as programs,
    kit.gw(nodes) as gateway,
):
    programs.valkey(6400)
    assert kit.ask(6400, "SET", "fare", 1) == "OK"
    migration = programs.tool("migrate", "--from", "127.0.0.1:6400", "--to", "127.0.0.1:9000", "--follow")
    assert migration.says("Ready"), migration.text()
    began = time.time()
    reply = kit.C(9000 if kit.CONTROL else gateway.port, 60)("GET", "fare")
    took = time.time() - began
    assert isinstance(reply, kit.Error), reply
kit.end(took < 3, f"after {took:.1f} s: {reply}")
