"""`quorate recover --shard B` must not wipe the node that holds the last data of another dead shard, A.

B's primary takes no new links, and its replicas die, so B borrows a replica of A, which cannot begin its copy.
Then B's primary and the other nodes of A die. A plain `recover` names the borrowed node as A's survivor, and says to give
`--shard B` for B. The operator does that first, and then recovers A. It needs nft. With --control A is recovered first.
"""

import signal
import subprocess
import tempfile
import time

from kit import CONTROL, C, cluster, end, gw, signal_all, status, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=7, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    by_id = {n["id"]: n for n in nodes}
    with gw(nodes) as gateway:
        assert C(gateway.port).pipeline([("SET", f"hold:{i}", i) for i in range(7000)]) == ["OK"] * 7000
    copies = {s["shard"]: [by_id[i] for i in s["in_sync"]] for s in status(9000)["shards"]}
    b, (primary, *replicas) = 6, copies[6]
    rules = (
        "table inet cut { chain in { type filter hook input priority 0; tcp dport %d tcp flags == syn drop; }\n}"
        % (primary["port"] + 10000)
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    signal_all(replicas, signal.SIGKILL)

    def borrowed():
        return [by_id[n["id"]] for n in status(9000)["nodes"] if n["role"] == "joining" and n["shard"] == b]

    assert until(borrowed, 10)
    survivor = borrowed()[0]
    a = next(shard for shard, members in copies.items() if survivor in members)
    before = C(copies[a][0]["port"])("DBSIZE")
    assert before > 0
    dead = [primary, *(n for n in copies[a] if n is not survivor)]
    signal_all(dead, signal.SIGKILL)
    alive = [n for n in nodes if n not in dead + replicas]
    at = f"127.0.0.1:{alive[0]['port']}"
    time.sleep(5)
    print(tool("recover", at, stdin=subprocess.DEVNULL)[1])
    for shard in (a, b) if CONTROL else (b, a):
        print(
            f"--- recover --shard {shard}\n"
            + tool("recover", at, "--shard", shard, "--yes", "--timeout", 20)[1]
        )
        time.sleep(2)
    after = C(
        by_id[next(s["primary"] for s in status(alive[0]["port"])["shards"] if s["shard"] == a)]["port"]
    )("DBSIZE")
    kept = list((root / "cluster").glob("*/overruled-*"))
    end(
        after == before,
        f"Shard {a} had {before} keys, and now has {after}. {len(kept)} backups were set aside",
    )
