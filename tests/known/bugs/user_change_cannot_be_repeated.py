"""`quorate user --remove-password-file` fails while a shard is away and says to run it again. The second run can never succeed.

The control takes a right away instead of a password.
Right: once the shard is back the same command exits with 0, so that the operator knows that the revocation holds everywhere.
"""

import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, cluster, end, owner, signal_all, tool

with tempfile.TemporaryDirectory() as folder, cluster() as (root, nodes):
    for name in ("old", "new"):
        Path(folder, name).write_text(f"{name}-password\n")
    primary, replicas = owner(nodes, "k")
    away = [primary, *replicas]
    seed = next(f"127.0.0.1:{n['port']}" for n in nodes if n not in away)
    assert tool("user", seed, "trips", "on ~* +@all", "--add-password-file", f"{folder}/old")[0] == 0
    assert tool("user", seed, "trips", "--add-password-file", f"{folder}/new")[0] == 0
    change = [
        "user",
        seed,
        "trips",
        *(["--", "-keys"] if CONTROL else ["--remove-password-file", f"{folder}/old"]),
    ]
    signal_all(away, signal.SIGSTOP)
    try:
        time.sleep(2)
        first = tool(*change)
    finally:
        signal_all(away, signal.SIGCONT)
    print("first run:", first)
    assert first[0] != 0 and tool("wait", seed)[0] == 0
    second = tool(*change)
    end(second[0] == 0, f"second run, with every node back: {second}")
