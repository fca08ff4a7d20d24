"""A shard loses all its folders while the cluster shrinks from 3 shards to 2. The operator follows "When something is down": recover, and then
`restore --shard N --replace`. The control has no resharding."""

import shutil
import signal
import time

from kit import CONTROL, C, children, cluster, command_of, end, gw, owner, signal_all, tool

A = "127.0.0.1:9000"
with cluster(shards=3) as (root, nodes), gw(nodes), children() as spawn:
    keys = [f"k{i}" for i in range(3000)]
    G = C(8990)
    G.pipeline([["SET", k, "old"] for k in keys])
    assert tool("backup", A, root / "b")[0] == 0
    G.pipeline([["SET", k, "new"] for k in keys])
    slot = dict(zip(keys, C(9000).pipeline([["CLUSTER", "KEYSLOT", k] for k in keys])))
    healthy = [k for k in keys if not 5461 <= slot[k] <= 10921]
    p, rs = owner(nodes, next(k for k in keys if 5461 <= slot[k] <= 10921))
    dead = [(n, command_of(n)) for n in (p, *rs)]
    if not CONTROL:
        C(9000)("QUORATE", "RESHARD", '{"shards": 2, "confirm": true}')
    signal_all([p, *rs], signal.SIGKILL)
    time.sleep(2)
    for n, argv in dead:
        shutil.rmtree(n["dir"])
        spawn([*argv, "--join", A])
    time.sleep(2)
    code, said = tool("recover", A, "--shard", 1, "--yes")
    assert code == 0, said
    print(said.splitlines()[0])

    def restore():
        return tool("restore", A, root / "b", "--shard", 1, "--replace", "--yes")

    for _ in range(60):
        code, said = restore()
        if code == 0:
            break
        print(said.splitlines()[-1])
        time.sleep(1)
    now = dict(zip(keys, C(8990).pipeline([["GET", k] for k in keys])))
    back, absent = sum(now[k] == "old" for k in healthy), sum(v is None for v in now.values())
    end(
        code != 0 or (back, absent) == (0, 0),
        f"restore exits with {code}. {back} keys of shards that never failed are back at the backup's value, and {absent} lost keys are not restored",
    )
