"""`quorate restore --replace` passes its checks, deletes every key, and then cannot load the backup, however often it is run.

The cluster has `max-request-size 1mb`, and values of 950 kB that it accepts. Its own backup is restored into it.
With --control the setting is left at its default.
"""

import os
import tempfile

from kit import CONTROL, C, cluster, end, owner, tool

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"] + ([] if CONTROL else ["max-request-size=1mb"])) as (
        root,
        nodes,
    ),
):
    port = owner(nodes, "k")[0]["port"]
    c = C(port)
    assert c.pipeline([("SET", f"trip:{i}", "t" * 500) for i in range(5000)]) == ["OK"] * 5000
    for i in range(20):
        assert c("SADD", f"map:{i}", os.urandom(950_000)) == 1
    at, before = f"127.0.0.1:{port}", c("DBSIZE")
    assert tool("backup", at, root / "backup")[0] == 0
    plan = tool("restore", at, root / "backup", "--replace", "--plan")[0]
    for _ in range(2):
        code, said = tool("restore", at, root / "backup", "--replace", "--yes")
        print(said.splitlines()[-1])
    end(
        c("DBSIZE") == before,
        f"--plan exited with {plan}, and the restore with {code}. {c('DBSIZE')} of {before} keys are left",
    )
