"""The rows that measure something other than throughput: memory, catch-up, and latency under disturbance."""

import contextlib
import functools
import itertools
import random
import resource
import shutil
import time
from collections.abc import Callable, Iterable

from harness import Connection, wait_until

from .load import Figures, Load, Setup
from .servers import Shard

CUSTOMER_RATE = "--rate 11000"
IDLE_CONNECTIONS = 5000


def words(*arguments: object) -> str:
    return "".join([f"${len(text)}\r\n{text}\r\n" for text in map(str, arguments)])


def command(*arguments: object) -> str:
    return f"*{len(arguments)}\r\n{words(*arguments)}"


def on_key(name: str, *arguments: object) -> str:
    """A command in which % puts the number of a 20-byte key."""
    return f"*{2 + len(arguments)}\r\n{words(name)}$20\r\nkey:%016d\r\n{words(*arguments)}"


@functools.cache
def string(size: int) -> str:
    return on_key("SET", "v" * size)


@functools.cache
def string_with_ttl(size: int) -> str:
    return on_key("SET", "v" * size, "EX", 86400)


@functools.cache
def small_hash(size: int) -> str:
    return on_key("HSET", *(word for field in range(10) for word in (f"field{field}", "v" * (size // 10))))


def write(connection: Connection, commands: Iterable[str]) -> None:
    """Each reply must be one line."""
    commands = iter(commands)
    while batch := list(itertools.islice(commands, 2000)):
        connection.socket.sendall("".join(batch).encode())
        replies = b"\n"
        while replies.count(b"\n") <= len(batch) and b"\n-" not in replies:
            replies += connection.socket.recv(1 << 16) or b"\n-closed"
        if b"\n-" in replies:
            raise RuntimeError(replies.partition(b"\n-")[2][:300].decode())


def bytes_per_key(make: Callable[[int], str], times: int, shard: Shard, setup: Setup) -> Figures:
    """Of `times` the usual keys. Churn gives half of them other sizes, then replaces those with new keys."""
    keys = times * setup.keys

    def settled() -> float:
        time.sleep(2)
        wait_until(shard.at_rest, "compaction", 300)
        wait_until(
            lambda: "defrag_running:1" not in shard.primary.call("INFO", timeout=120), "defragmentation", 300
        )
        time.sleep(2)
        return (shard.primary_memory() - empty) / keys

    empty = shard.primary_memory()
    usual, delete = make(100), on_key("DEL")
    with shard.connect() as connection:
        write(connection, (usual % number for number in range(keys)))
        fresh = settled()
        victims = random.sample(range(keys), keys // 2)
        write(connection, (make(random.randint(20, 200)) % number for number in victims))
        random.shuffle(victims)
        write(connection, (step for number in victims for step in (delete % number, usual % (keys + number))))
        assert connection.call("DBSIZE") == keys
    return {"bytes/key": fresh, "after churn": settled()}


def bytes_per_connection(shard: Shard, setup: Setup) -> Figures:
    """Each has run a command and then stays idle. The kernel's own memory for a socket is not counted."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    empty = shard.primary_memory()
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTIONS):
            assert stack.enter_context(shard.connect()).call("GET", "absent") is None
        time.sleep(setup.seconds)
        grown = shard.primary_memory() - empty
    return {"bytes/connection": grown / IDLE_CONNECTIONS}


def catch_up(shard: Shard, setup: Setup) -> Figures:
    """A replica comes back empty while the primary takes writes. It holds 12 times the usual keys."""
    load = Load(shard, setup, f"--workload set --keys {12 * setup.keys} --rate 20000 --duration 900")
    try:
        wait_until(shard.in_sync, "the replicas", 300)
        time.sleep(setup.seconds)
        replica = next(process for process in shard.processes if process is not shard.primary)
        replica.kill()
        shutil.rmtree(replica.dir)
        time.sleep(2)
        before = peak = shard.primary_memory()
        replica.start()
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
    return lambda: write(connection, [command("BGSAVE")])


def keep_compacting(shard: Shard, setup: Setup) -> None:
    """Each process in turn writes a snapshot, for as long as the load is measured."""
    end = time.time() + setup.seconds
    for process in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(shard.processes)):
        process.call("BGSAVE")
        while time.time() < end and "rdb_bgsave_in_progress:1" in process.call("INFO", "persistence"):
            time.sleep(0.05)


def growth(connection: Connection, setup: Setup) -> Callable[[], object]:
    """Short pipelines of new keys into one slot, for as long as the load is measured."""

    def insert() -> None:
        end, number = time.time() + setup.seconds - 1, 0
        while time.time() < end:
            write(connection, (command("SET", f"{{grow}}{number + step}", "v") for step in range(32)))
            number += 32

    return insert


def mass_expiry(connection: Connection, setup: Setup) -> Callable[[], object]:
    """All the keys share a deadline, which leaves time to write them and falls within the measured span."""
    deadline = time.time() + 2 + setup.keys / 150000
    expiring = on_key("SET", "v" * 100, "PXAT", int(deadline * 1000))
    write(connection, (expiring % number for number in range(setup.keys)))
    time.sleep(max(0.0, deadline - 1.5 - time.time()))
    return lambda: None


def huge_delete(connection: Connection, setup: Setup) -> Callable[[], object]:
    fields = (
        command("HSET", "huge", *(f"f{number}" for number in range(first, first + 200)))
        for first in range(0, 4 * setup.keys, 200)
    )
    write(connection, fields)
    return lambda: write(connection, [command("DEL", "huge")])


def tail(disturbance: Disturbance, shard: Shard, setup: Setup) -> Figures:
    """Tollgate's traffic at its peak rate for one shard, with the disturbance a second into it."""
    acts: list[Callable[[], object]] = []
    with shard.connect() as connection:
        load = Load(shard, setup, CUSTOMER_RATE, prepare=lambda: acts.append(disturbance(connection, setup)))
        time.sleep(1.5)
        acts[0]()
        figures = load.figures()
    return {name: figures[name] for name in ("p99.9 ms", "p99 ms", "max ms")}
