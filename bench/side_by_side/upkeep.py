"""The rows for scans, keyspace notifications and eviction."""

import random
import socket
import statistics
import time

from harness import Connection

from .experiments import command, on_key, write
from .load import Figures, Setup
from .servers import Shard

TAGGED_KEYS = 100
VALUE = "v" * 100


def scan_page(connection: socket.socket, request: str) -> tuple[str, int]:
    """The next cursor, and how many keys came. It parses no key, so that the client is not what gets measured."""
    connection.sendall(request.encode())
    reply = b""
    while True:
        reply += connection.recv(1 << 20) or b"-closed"
        if reply.startswith(b"-"):
            raise RuntimeError(reply[:300].decode())
        lines = reply[:80].split(b"\r\n")
        if len(lines) > 4 and reply.count(b"\n") == 4 + 2 * int(lines[3][1:]):
            return lines[2].decode(), int(lines[3][1:])


def scan(options: tuple[object, ...], shard: Shard, setup: Setup) -> Figures:
    """Whole scans by one client."""
    with shard.connect() as connection:
        write(connection, (on_key("SET", VALUE) % number for number in range(setup.keys)))
        write(connection, (command("SET", f"{{tag}}{number}", VALUE) for number in range(TAGGED_KEYS)))
        time.sleep(1)
        expected = TAGGED_KEYS if "MATCH" in options else setup.keys + TAGGED_KEYS
        scans, cpu_before, start = 0, shard.cpu_seconds(), time.perf_counter()
        while time.perf_counter() < start + setup.seconds:
            cursor, found = scan_page(connection.socket, command("SCAN", 0, *options))
            while cursor != "0":
                cursor, count = scan_page(connection.socket, command("SCAN", cursor, *options))
                found += count
            assert found == expected, f"a scan gave {found} keys of {expected}"
            scans += 1
        return {
            "scans/s": scans / (time.perf_counter() - start),
            "cpu ms": 1000 * (shard.cpu_seconds() - cpu_before) / scans,
        }


def configure(shard: Shard, *settings: object) -> None:
    for process in shard.processes:
        assert process.call("CONFIG", "SET", *settings) == "OK"


def write_rate(shard: Shard, connection: Connection, commands: list[str]) -> float:
    before = shard.cpu_seconds()
    write(connection, commands)
    time.sleep(0.2)  # A peer's replicas may still be applying.
    return len(commands) / (shard.cpu_seconds() - before)


def notified_writes(shard: Shard, setup: Setup) -> Figures:
    """Pipelines of skewed writes, each of which one subscriber hears of."""
    configure(shard, "notify-keyspace-events", "E$")
    request = on_key("SET", VALUE)
    commands = [request % int(setup.keys * random.random() ** 5) for _ in range(200_000)]
    with shard.connect() as connection, shard.connect() as listener:
        listener.call("SUBSCRIBE", "__keyevent@0__:set")
        rate = write_rate(shard, connection, commands)
        assert all(listener.read()[2] in sent for sent in commands)
    return {"ops/cpu-s": rate}


def expiry_notice(shard: Shard, setup: Setup) -> Figures:
    """How late a subscriber hears of a few short-lived keys among many long-lived ones. It waits 20 s at most."""
    configure(shard, "notify-keyspace-events", "Ex")
    with shard.connect() as connection, shard.primary.connect(timeout=20) as listener:
        write(connection, (on_key("SET", VALUE, "EX", 86400) % number for number in range(setup.keys)))
        listener.call("SUBSCRIBE", "__keyevent@0__:expired")
        due = {f"hold:{number}": time.time() + 1 + number / 1000 for number in range(2000)}
        write(connection, (command("SET", key, 1, "PXAT", int(at * 1000)) for key, at in due.items()))
        cpu_before, start, delays = shard.cpu_seconds(), time.time(), []
        try:
            while due and time.time() < start + 20:
                deadline = due.pop(listener.read()[2])
                delays.append(time.time() - deadline)
        except TimeoutError:
            pass
        cpu = (shard.cpu_seconds() - cpu_before) / (time.time() - start)
    everyone = delays + [time.time() - at for at in due.values()]
    return {
        "median ms": 1000 * statistics.median(everyone),
        "max ms": 1000 * max(everyone),
        "% unheard": len(due) / 20,
        "cpu %": 100 * cpu,
    }


def evicting_writes(shard: Shard, setup: Setup) -> Figures:
    """Pipelines of new keys into a full shard."""
    request = on_key("SET", VALUE, "EX", 86400)
    with shard.connect() as connection:
        write(connection, (request % number for number in range(setup.keys)))
        policy = (
            ("evictable-keys", "key:*")
            if shard.server.kind == "quorate"
            else ("maxmemory-policy", "volatile-ttl")
        )
        configure(shard, "maxmemory", shard.primary.info()["used_memory"], *policy)
        rate = write_rate(
            shard, connection, [request % number for number in range(setup.keys, 2 * setup.keys)]
        )
    assert int(shard.primary.info()["evicted_keys"]) > 0.8 * setup.keys
    return {"ops/cpu-s": rate}
