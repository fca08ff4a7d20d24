"""This release's tool restores a backup of its own into a cluster of 0.2.0.
Right: it succeeds, or fails without calling the backup malformed. The control restores into a cluster of this release."""

import kit
from tools_kit import must

TARGET = kit.QUORATE if kit.CONTROL else kit.RELEASE_0_2_0
with kit.cluster(TARGET, shards=1, replicas=0) as (root, _):
    assert kit.ask(9000, "SET", "fare", 100) == "OK"
    must("backup", "127.0.0.1:9000", root / "backup")
    code, text = kit.tool("restore", "127.0.0.1:9000", root / "backup", "--replace", "--yes")
kit.end("malformed" not in text, f"restore exited with {code}: {text.splitlines()[-1]}")
