"""Every row of the comparison."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from . import disk, experiments, families, upkeep
from .load import Figures, Load, Setup
from .servers import Layout, Shard

ONE_SHARD = Layout()


@dataclass(frozen=True)
class Row:
    name: str
    measure: Callable[[Shard, Setup], Figures]
    floor: bool = False  # Whether the server that does nothing can run it.
    layout: Layout = ONE_SHARD


def traffic(
    name: str,
    options: str,
    peer_waits: bool = False,
    floor: bool = False,
    fewer_keys: int = 1,
    layout: Layout = ONE_SHARD,
) -> Row:
    """Quorate's replies are always confirmed by both replicas. A peer's are only if `peer_waits`."""

    def measure(shard: Shard, setup: Setup) -> Figures:
        wait = " --wait 2" if peer_waits and shard.server.kind == "peer" else ""
        figures = Load(shard, setup, f"{options} --keys {max(setup.keys // fewer_keys, 100)}{wait}").figures()
        return {name: figures[name] for name in ("ops/cpu-s", "ops/s", "p99 ms")}

    return Row(name, measure, floor, layout)


def steady(
    name: str, options: str = "", fewer_keys: int = 1, compacting: bool = False, layout: Layout = ONE_SHARD
) -> Row:
    """One shard's share of Tollgate's peak, for each shard. A peer that syncs is asked to prove it."""

    def measure(shard: Shard, setup: Setup) -> Figures:
        words = f"--rate {11000 * layout.shards} --connections {2000 * layout.shards} {options}"
        wait = " --wait 2 --wait-for-disks" if layout.peer_syncs and shard.server.kind == "peer" else ""
        load = Load(shard, setup, f"{words} --keys {max(setup.keys // fewer_keys, 100)}{wait}")
        if compacting:
            experiments.keep_compacting(shard, setup)
        figures = load.figures()
        return {name: figures[name] for name in ("ops/cpu-s", "p50 ms", "read p50", "p99 ms")}

    return Row(name, measure, layout=layout)


def serial(name: str, workload: str) -> Row:
    def measure(shard: Shard, setup: Setup) -> Figures:
        figures = Load(
            shard, setup, f"--workload {workload} --connections 1 --threads 1 --keys 10000"
        ).figures()
        return {name: figures[name] for name in ("ops/s", "p50 ms", "p99 ms")}

    return Row(name, measure)


MIXED_SIZES = "--value-size 80 --largest-value-size"
PIPELINE_8 = "--pipeline 8 --connections 48"
PIPELINE_32 = "--pipeline 32 --connections 48"
HASHES = ("hset", "hgetall", "multi")
CELLS = ("geoadd", "geosearch", "zadd", "xadd")

ROWS = [
    traffic("tollgate-wait", "--connections 200", peer_waits=True),
    traffic("tollgate-p8", PIPELINE_8),
    steady("steady"),
    steady("steady-synced", layout=Layout(peer_syncs=True)),
    steady("steady-read-heavy", "--workload read-heavy"),
    steady("steady-gets", "--workload get"),
    steady("steady-sets", "--workload set"),
    steady("steady-sizes", f"--workload get=9,set=1 {MIXED_SIZES} 32768", fewer_keys=15),
    steady("steady-sizes-writes", f"--workload get=2,set=1 {MIXED_SIZES} 8192", fewer_keys=5),
    steady("steady-lua", "--workload evalsha=1,get=1"),
    steady("steady-12-nodes", layout=Layout(shards=4)),
    steady("steady-compacting", compacting=True),
    steady("steady-disk-1ms", layout=Layout(peer_syncs=True, sync_delay_us=1000)),
    steady("steady-disk-5ms", layout=Layout(peer_syncs=True, sync_delay_us=5000)),
    serial("serial-set", "set"),
    serial("serial-get", "get"),
    traffic("tollgate-c8", "--connections 8"),
    traffic("read-heavy-p8", f"--workload read-heavy {PIPELINE_8}"),
    traffic("values-1k-p8", f"--workload get,set --value-size 1024 {PIPELINE_8}", fewer_keys=4),
    traffic("values-8k-p8", f"--workload get,set --value-size 8192 {PIPELINE_8}", fewer_keys=25),
    traffic("values-1m", "--workload get,set --value-size 1048576 --connections 16", fewer_keys=2000),
    traffic("values-32k-p8", f"--workload get,set --value-size 32768 {PIPELINE_8}", fewer_keys=100),
    traffic(
        "values-mixed-p8",
        f"--workload get=2,set=1 --value-size 80 --largest-value-size 32768 {PIPELINE_8}",
        fewer_keys=15,
    ),
    traffic("cache-p8", f"--workload get=4,set=1 {PIPELINE_8}"),
    traffic("sessions-p8", f"--workload get,set {MIXED_SIZES} 400 {PIPELINE_8}"),
    traffic("counters-p8", f"--workload incr=3,hincrby=3,zadd=1,get=3 {PIPELINE_8}"),
    traffic("gateway-tollgate-p8", PIPELINE_8, layout=Layout(gateway=True)),
    traffic(
        "gateway-values-mixed-p8",
        f"--workload get=2,set=1 {MIXED_SIZES} 32768 {PIPELINE_8}",
        fewer_keys=15,
        layout=Layout(gateway=True),
    ),
    traffic("watch-p8", f"--workload watch {PIPELINE_8}"),
    traffic("lua-p8", f"--workload evalsha {PIPELINE_8}"),
    traffic("set-wait", "--workload set --connections 200", peer_waits=True),
    traffic("set-async", "--workload set --connections 200"),
    traffic("set-p32", f"--workload set {PIPELINE_32}"),
    traffic("get", "--workload get --connections 200", floor=True),
    traffic("get-p32", f"--workload get {PIPELINE_32}", floor=True),
    traffic("evalsha-p32", f"--workload evalsha {PIPELINE_32}"),
    *(traffic(f"{kind}-small", f"--workload {kind} --members 10 {PIPELINE_32}") for kind in HASHES),
    *(
        traffic(f"{kind}-large", f"--workload {kind} --members 1000 {PIPELINE_32}", fewer_keys=500)
        for kind in HASHES
    ),
    *(traffic(f"{kind}-small", f"--workload {kind} --members 50 {PIPELINE_32}") for kind in CELLS),
    *(traffic(f"{kind}-large", f"--workload {kind} --members 5000 {PIPELINE_32}") for kind in CELLS),
    *(
        Row(f"{workload}-{name}", partial(families.measure, workload, size))
        for workload in families.WORKLOADS
        for name, size in families.SIZES.items()
    ),
    Row("scan", partial(upkeep.scan, ())),
    *(Row(f"scan-count-{count}", partial(upkeep.scan, ("COUNT", count))) for count in (10, 100, 1000)),
    Row("scan-tag", partial(upkeep.scan, ("MATCH", "{tag}*"))),
    Row("scan-tag-count-1000", partial(upkeep.scan, ("MATCH", "{tag}*", "COUNT", 1000))),
    Row("notified-set", upkeep.notified_writes),
    Row("expiry-notice", upkeep.expiry_notice),
    Row("evicting-set", upkeep.evicting_writes),
    Row("bytes-string", partial(experiments.bytes_per_key, experiments.string, 3)),
    Row("bytes-ttl", partial(experiments.bytes_per_key, experiments.string_with_ttl, 3)),
    Row("bytes-hash", partial(experiments.bytes_per_key, experiments.small_hash, 1)),
    Row("bytes-connection", experiments.bytes_per_connection),
    Row("disk-bytes", disk.bytes_written),
    Row("catch-up", experiments.catch_up),
    Row("tail-quiet", partial(experiments.tail, experiments.quiet)),
    Row("tail-snapshot", partial(experiments.tail, experiments.snapshot)),
    Row("tail-growth", partial(experiments.tail, experiments.growth)),
    Row("tail-expiry", partial(experiments.tail, experiments.mass_expiry)),
    Row("tail-delete", partial(experiments.tail, experiments.huge_delete)),
]
