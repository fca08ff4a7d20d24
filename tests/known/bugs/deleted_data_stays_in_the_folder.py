"""After most data is deleted, the old snapshot stays, and a restart loads all of it. The control sends BGSAVE after the deletion."""

import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, signal_all, until

MB = 1 << 20
with cluster(shards=1, replicas=0, settings=["maxmemory=2gb"]) as (root, nodes), children() as spawn:
    n = nodes[0]
    c = C(n["port"], 60)
    argv = command_of(n)

    def compact():
        time.sleep(1.1)
        before = c("LASTSAVE")
        c("BGSAVE")
        assert until(lambda: c("LASTSAVE") > before, 60)
        time.sleep(2)

    for i in range(800):
        assert c("SET", f"k{i}", b"x" * MB) == "OK"
    compact()
    c("FLUSHALL")
    c("CONFIG", "SET", "maxmemory", "100mb")
    if CONTROL:
        time.sleep(1)
        compact()
    for i in range(150):
        c("SET", "small", i)
        time.sleep(0.1)
    folder = sum(f.stat().st_size for f in (root / "cluster").rglob("*") if f.is_file()) // MB
    signal_all(nodes, 9)
    time.sleep(1)
    p = spawn(argv + ["--maxmemory", "100mb"])
    assert until(lambda: ask(n["port"], "GET", "small") == "149", 30)
    peak = (
        next(int(line.split()[1]) for line in open(f"/proc/{p.pid}/status") if line.startswith("VmHWM"))
        // 1024
    )
    end(
        folder < 260 and peak < 300,
        f"one small key, 15 s after 800 MiB were deleted: the folder has {folder} MiB, and a restart with maxmemory 100mb peaks at {peak} MiB",
    )
