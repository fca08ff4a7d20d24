"""The rows that measure something other than throughput: memory, catch-up, and latency under disturbance."""

import random
import time
from collections.abc import Callable, Iterable

from harness import Connection, wait_until

from .load import Figures, Load, Setup
from .servers import Shard

Command = tuple[object, ...]
CUSTOMER_RATE = "--rate 11000"


def key(number: int) -> str:
    return f"key:{number:016}"


def string(number: int, size: int = 100) -> Command:
    return ("SET", key(number), "v" * size)


def string_with_ttl(number: int, size: int = 100) -> Command:
    return (*string(number, size), "EX", 86400)


def small_hash(number: int, size: int = 100) -> Command:
    return (
        "HSET",
        key(number),
        *(word for field in range(10) for word in (f"field{field}", "v" * (size // 10))),
    )


def write(connection: Connection, commands: Iterable[Command]) -> None:
    errors = [reply for reply in connection.pipeline(commands) if isinstance(reply, str) and not reply]
    if errors:
        raise RuntimeError(errors[0])


def bytes_per_key(make: Callable[[int, int], Command], shard: Shard, setup: Setup) -> Figures:
    """Churn gives half of the keys other sizes, then deletes those and adds as many new ones."""

    def settled() -> float:
        time.sleep(setup.seconds)
        wait_until(shard.at_rest, "compaction and defragmentation", 300)
        time.sleep(2)
        return (shard.primary_memory() - empty) / setup.keys

    empty = shard.primary_memory()
    with shard.connect() as connection:
        write(connection, (make(number, 100) for number in range(setup.keys)))
        fresh = settled()
        victims = random.sample(range(setup.keys), setup.keys // 2)
        write(connection, (make(number, random.randint(20, 200)) for number in victims))
        random.shuffle(victims)
        write(
            connection,
            (step for number in victims for step in (("DEL", key(number)), make(setup.keys + number, 100))),
        )
        assert connection.call("DBSIZE") == setup.keys
    return {"bytes/key": fresh, "after churn": settled()}


def catch_up(shard: Shard, setup: Setup) -> Figures:
    """A replica comes back empty while the primary takes writes. It holds 12 times the usual keys."""
    load = Load(shard, setup, f"--workload set --keys {12 * setup.keys} --rate 20000 --duration 900")
    try:
        wait_until(shard.in_sync, "the replicas", 300)
        time.sleep(setup.seconds)
        replica = next(port for port in shard.ports if port != shard.primary)
        shard.kill(replica)
        shard.lose_data(replica)
        time.sleep(2)
        before = peak = shard.primary_memory()
        shard.start(replica)
        shard.rejoin(replica)
        start = time.time()
        while not shard.in_sync():
            assert time.time() < start + 600, "the replica did not catch up"
            time.sleep(0.1)
            peak = max(peak, shard.primary_memory())
        end = time.time()
    finally:
        load.stop()
    report = load.report()
    first, last = (int((moment - report["start_unix_s"]) * 10) for moment in (start, end))
    return {
        "seconds": end - start,
        "max ms": max(report["series"]["max_ms"][first : last + 2]),
        "extra memory %": 100 * (peak / before - 1),
    }


# Each disturbance prepares its data, and returns what to do while the load runs.
Disturbance = Callable[[Connection, Setup], Callable[[], object]]


def quiet(connection: Connection, setup: Setup) -> Callable[[], object]:
    return lambda: None


def snapshot(connection: Connection, setup: Setup) -> Callable[[], object]:
    return lambda: write(connection, [("BGSAVE",)])


def growth(connection: Connection, setup: Setup) -> Callable[[], object]:
    """Short pipelines of new keys into one slot, for as long as the load is measured."""

    def insert() -> None:
        end, number = time.time() + setup.seconds - 1, 0
        while time.time() < end:
            write(connection, (("SET", f"{{grow}}{number + step}", "v") for step in range(32)))
            number += 32

    return insert


def mass_expiry(connection: Connection, setup: Setup) -> Callable[[], object]:
    """All the keys share a deadline, which leaves time to write them and falls within the measured span."""
    deadline = time.time() + 2 + setup.keys / 50000
    write(connection, ((*string(number), "PXAT", int(deadline * 1000)) for number in range(setup.keys)))
    time.sleep(max(0.0, deadline - 1.5 - time.time()))
    return lambda: None


def huge_delete(connection: Connection, setup: Setup) -> Callable[[], object]:
    fields = (
        ("HSET", "huge", *(f"f{number}" for number in range(first, first + 200)))
        for first in range(0, 4 * setup.keys, 200)
    )
    write(connection, fields)
    return lambda: write(connection, [("DEL", "huge")])


def tail(disturbance: Disturbance, shard: Shard, setup: Setup) -> Figures:
    """Tollgate's traffic at the customer's rate for one shard, with the disturbance a second into it."""
    acts: list[Callable[[], object]] = []
    with shard.connect() as connection:
        load = Load(shard, setup, CUSTOMER_RATE, prepare=lambda: acts.append(disturbance(connection, setup)))
        time.sleep(1.5)
        acts[0]()
        figures = load.figures()
    return {name: figures[name] for name in ("p99.9 ms", "p99 ms", "max ms")}
