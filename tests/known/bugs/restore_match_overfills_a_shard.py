"""A faulty program cuts values short, and other keys take the room. `restore --match` is to put the long values back, which do not fit.
Right: the restore changes nothing, as it does when the program has deleted those keys."""

import os

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=100mb"]) as (root, nodes):
    c = tk.primary(nodes, "a")
    tk.fill(c, (("SET", f"trip:{i}", os.urandom(10_000)) for i in range(6000)))
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    tk.fill(c, (("DEL", f"trip:{i}") if kit.CONTROL else ("SET", f"trip:{i}", "{}") for i in range(6000)))
    tk.fill(c, (("SET", f"other:{i}", os.urandom(10_000)) for i in range(6000)))
    status, text = kit.tool(
        "restore", "127.0.0.1:9000", root / "backup", "--match", "trip:*", "--replace", "--yes"
    )
    print(*[line for line in text.splitlines() if " of 1 shards" not in line], sep="\n")
    back = sum(length == 10_000 for length in c.pipeline([("STRLEN", f"trip:{i}") for i in range(6000)]))
    write = c("SET", "hold:1", 250)
    kit.end(
        back in (0, 6000) and write == "OK",
        f"the restore exited with {status} and put back {back} of 6000 keys; another client's write gets {write[:40]}",
    )
