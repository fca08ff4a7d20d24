"""Halfway through an upgrade from 0.2.1, one shard is led by this release and one by the last. `restore --match` needs protocol level 3.
Right: it puts back every key, or it changes nothing."""

import os

import kit
import tools_kit as tk

with (
    kit.cluster(os.environ["QUORATE_EARLIER"], shards=2, settings=["maxmemory=200mb"]) as (root, nodes),
    tk.Programs(root) as programs,
):
    keys = [f"hold:{i}" for i in range(200)]
    assert all(kit.ask(9000, "SET", key, "old") == "OK" for key in keys)
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    assert all(kit.ask(9000, "SET", key, "new") == "OK" for key in keys)
    primary, replicas = kit.owner(nodes, keys[0])
    for node in nodes if kit.CONTROL else [*replicas, primary]:
        tk.upgrade(programs, node)
    status, text = kit.tool(
        "restore", "127.0.0.1:9000", root / "backup", "--match", "hold:*", "--replace", "--yes"
    )
    print(text)
    back = sum(kit.ask(9000, "GET", key) == "old" for key in keys)
    kit.end(back in (0, 200), f"the restore exited with {status} and put back {back} of 200 keys")
