"""The strains that need only the addresses of one shard's nodes."""

import contextlib
import itertools
import json
import os
import random
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Connection, Error, quorate, wait_until
from harness.cluster import RETRY_CODES

PATIENCE = 900
TAGS = 91
BYTES_A_DRIVER = 365  # As `quorate bench --gigabytes` counts.

# Cuts ARGV[3] into values of every type, whose sizes are log-normal around ARGV[2]. A few collections get most members.
ADD = """
local tag, median, text = KEYS[1], tonumber(ARGV[2]), ARGV[3]
math.randomseed(tonumber(ARGV[1]))
local at = 1
while at < #text do
  local spread = math.sqrt(-2 * math.log(1 - math.random())) * math.cos(2 * math.pi * math.random())
  local size = 16 + math.floor(median * math.exp(0.8 * spread))
  local name, owner = ARGV[1] .. ':' .. at, math.floor(2000 ^ math.random())
  local value, kind = string.sub(text, at, at + size - 1), math.random(10)
  if kind <= 4 then redis.call('SET', tag .. name, value, 'EX', 86400)
  elseif kind <= 6 then redis.call('HSET', tag .. 'h' .. owner, name, value)
  elseif kind == 7 then redis.call('SADD', tag .. 's' .. owner, value)
  elseif kind == 8 then redis.call('ZADD', tag .. 'z' .. owner, math.random(1000), value)
  elseif kind == 9 then redis.call('RPUSH', tag .. 'l' .. owner, value)
  else redis.call('XADD', tag .. 'x' .. owner, '*', 'v', value) end
  at = at + size
end
return 1
"""
# Takes one step through a tag's keys, and removes that share of the strings and of each collection's members.
THIN = """
local share = tonumber(ARGV[2])
math.randomseed(tonumber(ARGV[3]))
local page = redis.call('SCAN', ARGV[1], 'MATCH', KEYS[1] .. '*', 'COUNT', 300)
local function some(key, command, members)
  for _, member in ipairs(members) do
    if math.random() < share then redis.call(command, key, member) end
  end
end
for _, key in ipairs(page[2]) do
  local kind = redis.call('TYPE', key).ok
  if kind == 'string' then
    if math.random() < share then redis.call('DEL', key) end
  elseif kind == 'hash' then some(key, 'HDEL', redis.call('HKEYS', key))
  elseif kind == 'set' then some(key, 'SREM', redis.call('SMEMBERS', key))
  elseif kind == 'zset' then some(key, 'ZREM', redis.call('ZRANGE', key, 0, -1))
  elseif kind == 'list' then redis.call('LTRIM', key, math.floor(redis.call('LLEN', key) * share), -1)
  else redis.call('XTRIM', key, 'MAXLEN', math.ceil(redis.call('XLEN', key) * (1 - share))) end
end
return page[1]
"""


@contextlib.contextmanager
def repeating(step: Callable[[], object]) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.is_set():
            step()

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(repeat)
        try:
            yield
        finally:
            done.set()
        result.result()


class Shard:
    def __init__(self, addresses: list[str], authority: str | None) -> None:
        self.addresses = addresses
        self.tls = ssl.create_default_context(cafile=authority) if authority else None
        self.env = {"QUORATE_TLS_CA_FILE": authority} if authority else {}
        self.counts: Counter[str] = Counter()  # Of the present strain.
        self._last_primary = addresses[0]

    def connect(self, address: str) -> Connection:
        host, port = address.rsplit(":", 1)
        return Connection(host, int(port), 60, os.environ.get("QUORATE_PASSWORD"), self.tls)

    def ask(self, address: str, *command: object) -> Any:
        with self.connect(address) as connection:
            return connection.call(*command)

    def info(self, address: str) -> dict[str, str]:
        return dict(line.split(":", 1) for line in self.ask(address, "INFO").splitlines() if ":" in line)

    def call(self, *command: object) -> Any:
        """At whichever node takes it."""
        deadline = time.monotonic() + PATIENCE
        for address in itertools.chain([self._last_primary], itertools.cycle(self.addresses)):
            with contextlib.suppress(OSError):
                reply = self.ask(address, *command)
                if not (isinstance(reply, Error) and reply.code in {*RETRY_CODES, "INDOUBT"}):
                    self._last_primary = address
                    return reply
            assert time.monotonic() < deadline, f"no answer to {command[0]}"
            time.sleep(0.02)

    def primary(self) -> str:
        self.call("EXISTS", "anything")
        return self._last_primary

    def fullness(self) -> float:
        info = self.info(self.primary())
        return int(info["used_memory"]) / int(info["maxmemory"])

    def budget(self) -> dict[str, int]:
        """The primary's own figures, of those that reach a MiB."""
        figures = self.info(self.primary()).items()
        sizes = {
            name[7:]: int(size) for name, size in figures if name.startswith("budget_") and size.isdigit()
        }
        return {name: size for name, size in sizes.items() if size >> 20}

    def add(self, median: int) -> bool:
        tag, text = f"{{{int(TAGS ** random.random())}}}", os.urandom(250_000).hex()
        reply = self.call("EVAL", ADD, 1, tag, random.randrange(1 << 31), median, text)
        assert reply or reply.code == "OOM", reply
        self.counts["writes"] += 1
        return bool(reply)

    def fill(self, median: int) -> None:
        """Until the data has reached maxmemory."""
        deadline = time.monotonic() + PATIENCE

        def work(_: int) -> None:
            while True:
                assert time.monotonic() < deadline, "the data never reached maxmemory"
                if self.add(median):
                    continue
                if self.fullness() > 0.99:
                    return
                self.counts["refused below maxmemory"] += 1
                time.sleep(0.05)

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(work, range(2)))

    def thin(self, share: float) -> None:
        def work(tag: int) -> None:
            cursor = None
            while cursor != "0":
                cursor = self.call(
                    "EVAL", THIN, 1, f"{{{tag}}}", cursor or 0, share, random.randrange(1 << 30)
                )
                assert not isinstance(cursor, Error), cursor

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(work, range(1, TAGS)))

    def leave_a_little_room(self) -> None:
        """So that writes go on."""
        while self.fullness() > 0.99:
            self.thin(0.02)

    def overwrite(self) -> None:
        """A pipeline of 2 MB."""
        with contextlib.suppress(OSError), self.connect(self.primary()) as client:
            replies = client.pipeline(("SET", f"hot{number}", os.urandom(20_000)) for number in range(100))
            self.counts["writes"] += len(replies)
            self.counts["refused below maxmemory"] += sum(reply.startswith("OOM") for reply in replies)

    def compact(self) -> None:
        def is_done(address: str, before: str) -> bool:
            self.ask(address, "BGSAVE")
            time.sleep(0.2)
            return self.info(address)["aof_rewrites"] != before

        left = {address: self.info(address)["aof_rewrites"] for address in self.addresses}
        while left:
            left = {address: before for address, before in left.items() if not is_done(address, before)}

    def ask_for_much(self) -> None:
        limit = int(self.info(self.primary())["maxmemory"])
        for request in [
            *(("SET", "huge", b"x" * min(limit // part, 500 << 20)) for part in (80, 40, 20, 11)),
            ("SETRANGE", "huge", min(limit // 3, 500 << 20), "x"),
            ("EVAL", "local t = {} while true do t[#t + 1] = string.rep(#t, 100000) end", 0),
            ("MGET", *["{big}"] * 1000),
        ]:
            wait_until(lambda: self.call("SET", "{big}", os.urandom(500_000)), "room for a write")
            self.counts["requests"] += 1
            with contextlib.suppress(OSError):
                self.counts["served"] += bool(self.ask(self.primary(), *request))
            self.call("DEL", "huge")

    def load_drivers(self) -> None:
        """Fills an empty shard with `quorate bench`'s drivers, trips and map cells, and searches every cell."""
        drivers = int(self.info(self.primary())["maxmemory"]) // 480
        options = ["--keys", drivers, "--last-slot", 90, "--confine", "--varied-values", "--no-read-back"]
        options += ["--threads", 2, "--duration", 5, "--skew", 0]
        quorate("bench", self.primary(), *options, env=self.env, timeout=PATIENCE)
        self.counts["bytes of keys and values"] = drivers * BYTES_A_DRIVER
        self.counts["used_memory"] = int(self.info(self.primary())["used_memory"])

    def wait_identical(self) -> None:
        """Stop the writes first."""
        self.wait_in_sync()

        def digests() -> set[str]:
            return {json.dumps(self.ask(address, "QUORATE", "DIGEST")) for address in self.addresses}

        wait_until(lambda: len(digests()) == 1, "the copies to be identical", PATIENCE)

    def wait_in_sync(self) -> None:
        def in_sync() -> bool:
            ready = all(json.loads(self.ask(each, "QUORATE", "NODE"))["ready"] for each in self.addresses)
            return ready and all(int(self.info(each)["in_sync_copies"]) == 3 for each in self.addresses)

        wait_until(in_sync, "three copies", PATIENCE)
