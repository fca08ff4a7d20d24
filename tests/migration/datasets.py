"""Random data of every type, writes to it, and a reading of it that does not depend on quorate migrate."""

import contextlib
import itertools
import random
import threading
import time

from harness import Error, key_slot

FAR = 4102444800000
LIBRARY = "#!lua name=fares\nredis.register_function('fare', function() return %d end)"


def word(rng):
    """Numbers of every width, and strings of the sizes at which encodings change."""
    return rng.choice(
        [
            lambda: rng.choice([-1, 1]) * rng.getrandbits(rng.choice([3, 7, 12, 15, 23, 31, 63])),
            lambda: rng.randbytes(rng.choice([0, 1, 9, 63, 64])),
            lambda: rng.choice(["007", "-0", "1e3", "9223372036854775808", "-9223372036854775808"]),
            lambda: f"rider-{rng.randrange(1000)}",
        ]
    )()


def long_word(rng):
    size = rng.choice([125, 126, 4095, 4096, 16377, 16378, 16379, 70000])
    return rng.choice([rng.randbytes(size), (rng.randbytes(rng.randint(1, 40)) * size)[:size]])


def stream_commands(rng, key, words):
    ids = sorted(
        {
            (rng.choice([1, 2**40, 2**63 + 5]) + rng.randrange(50), rng.getrandbits(rng.choice([2, 64])))
            for _ in words
        }
    )
    ids = [f"{millis}-{sequence}" for millis, sequence in ids]
    for id, value in zip(ids, words):
        yield ("XADD", key, id, *rng.choice([("trip", value), ("trip", value), ("a", 1, value, "b")]))
    yield ("XGROUP", "CREATE", key, "billing", 0)
    yield ("XGROUP", "CREATE", key, "audit", "$")
    yield ("XGROUP", "CREATECONSUMER", key, "billing", "idle")
    for consumer in ("one", 2):
        yield ("XGROUP", "CREATECONSUMER", key, "billing", consumer)
        yield ("XREADGROUP", "GROUP", "billing", consumer, "COUNT", len(ids) // 3 + 1, "STREAMS", key, ">")
    if rng.random() < 0.5:
        yield ("XDEL", key, *rng.sample(ids, len(ids) // 4 + 1))


def filling(seed, field_deadlines, rounds=3):
    """Commands that make keys of every type and encoding."""
    rng = random.Random(seed)
    for round, size, long in itertools.product(range(rounds), (1, 7, 600), (False, True)):
        name = f"{round}:{size}:{long}"
        words = [word(rng) for _ in range(size - long)] + [long_word(rng) for _ in range(long)]
        scores = [
            rng.choice([rng.randint(-99, 9999), rng.random() * 1e9, "inf", "-inf", 1e-300]) for _ in words
        ]
        yield ("SET", f"string:{name}", words[-1], *rng.choice([(), ("PXAT", FAR + round)]))
        yield ("RPUSH", f"list:{name}", *words)
        yield ("SADD", f"set:{name}", *words)
        yield ("SADD", f"numbers:{name}", *(rng.getrandbits(rng.choice([9, 30, 62])) for _ in words[:99]))
        yield ("ZADD", f"zset:{name}", *itertools.chain(*zip(scores, words)))
        yield ("HSET", f"hash:{name}", *itertools.chain(*zip(words, reversed(words))))
        yield ("PEXPIREAT", f"list:{name}", FAR)
        yield from stream_commands(rng, f"stream:{name}", words)
        if field_deadlines:
            yield ("HSET", f"leases:{name}", *itertools.chain(*zip(words, words)))
            for field in words[::3]:
                yield ("HPEXPIREAT", f"leases:{name}", FAR + rng.randrange(10**6), "FIELDS", 1, field)
    yield ("XGROUP", "CREATE", "empty stream", "g", "$", "MKSTREAM")
    for size in (16378, 2097146):  # Servers differ in how they pack these.
        yield ("XADD", "disputed", "*", "a", rng.randbytes(size), "b", 1)
    yield ("RPUSH", "disputed list", rng.randbytes(16378), "b")
    yield ("PFADD", "visitors", *range(500))
    yield ("SET", b"\xff\x00 {odd} key\r\n", "")


def has_field_deadlines(server):
    return server.call("COMMAND", "INFO", "hpexpireat") != [None]


class Client:
    """Sends each command to the running server that has its key, and repeats it until it is answered."""

    def __init__(self, servers):
        self.servers = servers
        self._owners, self._connections = {}, {}

    def call(self, *command):
        key = command[
            {"XGROUP": 2, "XINFO": 2, "XREADGROUP": -2, "EVAL": 3, "ZUNIONSTORE": 1}.get(command[0], 1)
        ]
        slot, deadline = key_slot(key), time.monotonic() + 60
        while True:
            server = self._owners.get(slot) or random.choice(self.servers)
            try:
                if server not in self._connections:
                    self._connections[server] = server.connect()
                reply = self._connections[server].call(*command)
            except OSError as error:
                self._connections.pop(server, None)
                reply = Error(f"TRYAGAIN {error}")
            passing = ("MOVED", "TRYAGAIN", "CLUSTERDOWN", "READONLY", "INDOUBT", "NOREPLICAS", "LOADING")
            if not (isinstance(reply, Error) and reply.code in passing):
                self._owners[slot] = server
                return reply
            assert time.monotonic() < deadline, reply
            self._owners[slot] = next((each for each in self.servers if reply.endswith(each.address)), None)

    def fill(self, commands):
        for command in commands:
            assert not isinstance(reply := self.call(*command), Error), (command[:2], reply)


def pairs(flat):
    return dict(zip(flat[::2], flat[1::2]))


def read_key(call, key):
    kind = call("TYPE", key)
    if kind == "hash":
        value = pairs(call("HGETALL", key))
        times = call("HPEXPIRETIME", key, "FIELDS", len(value), *value) or [-1] * len(value)
        value = {field: (text, time) for (field, text), time in zip(value.items(), times)}
    elif kind == "stream":
        about = pairs(call("XINFO", "STREAM", key, "FULL", "COUNT", 0))
        value = [
            about[name] for name in ("entries", "last-generated-id", "max-deleted-entry-id", "entries-added")
        ]
        for group in map(pairs, about["groups"]):
            value += [group["name"], group["last-delivered-id"], group["pending"]]
            value += [pairs(consumer)["name"] for consumer in group["consumers"]]
    else:
        value = {
            "string": lambda: call("GET", key),
            "list": lambda: call("LRANGE", key, 0, -1),
            "set": lambda: set(call("SMEMBERS", key)),
            "zset": lambda: {n: float(s) for n, s in pairs(call("ZRANGE", key, 0, -1, "WITHSCORES")).items()},
            "none": lambda: None,
        }[kind]()
    return kind, call("PEXPIRETIME", key), value


def primaries(servers):
    return [server for server in servers if server.running and server.call("ROLE")[0] == "master"]


def contents(servers):
    """Reads again if a primary changes meanwhile, as one does when Quorate spreads them after a failover."""
    while True:
        before = primaries(servers)
        try:
            found = contents_of(before)
        except Exception:
            if primaries(servers) == before:
                raise
        else:
            if primaries(servers) == before:
                return found


def contents_of(leading):
    found = {}
    for server in leading:
        with server.connect() as connection:
            # Inside a transaction, a node lists none of the slots that have left it.
            (keys,) = connection.pipeline([("MULTI",), ("KEYS", "*"), ("EXEC",)])[2]
            for key in keys:
                found[key] = read_key(connection.call, key)
            for library in connection.call("FUNCTION", "LIST", "WITHCODE"):
                found["library", pairs(library)["library_name"]] = pairs(library)["library_code"]
    return found


def assert_same(source, target, at_least):
    ours, theirs = contents(source), contents(target)
    differing = [key for key in ours | theirs if ours.get(key) != theirs.get(key)]
    assert not differing, (
        len(differing),
        differing[:9],
        str(ours.get(differing[0]))[-300:],
        str(theirs.get(differing[0]))[-300:],
    )
    assert len(ours) >= at_least


def large_keys(rng):
    for first in range(0, 2000, 100):
        members = [rng.randbytes(12).hex() for _ in range(100)]
        yield ("RPUSH", "{q}large", *members)
        yield ("SADD", "large set", *members)
        yield ("ZADD", "large zset", *itertools.chain(*enumerate(members)))
        yield ("HSET", "large hash", *itertools.chain(*enumerate(members, first)))
        yield ("APPEND", "large string", "".join(members))
        yield from (("XADD", "large stream", "*", "trip", "".join(members[n::10])) for n in range(10))
    yield ("XGROUP", "CREATE", "large stream", "g", 0)


def writes(rng, call):
    """Most are not safe to repeat or to reorder."""
    n, text = rng.randrange(300), rng.randbytes(8).hex()
    small, large = rng.random() < 0.5, f"large {rng.choice(['set', 'zset', 'hash', 'string', 'stream'])}"

    def delivered():
        return call("XREADGROUP", "GROUP", "g", f"c{n % 3}", "COUNT", 2, "STREAMS", "large stream", ">")

    return [
        lambda: call("INCR", f"count:{n}"),
        lambda: call("SET", f"{{{n}}}a", text, *(("PXAT", FAR + n) if small else ())),
        lambda: call("RENAME", f"{{{n}}}a", f"{{{n}}}b"),
        lambda: call("DEL", f"{{{n}}}b", f"{{{n}}}z"),
        lambda: call("ZUNIONSTORE", f"{{{n}}}z", 1, f"{{{n}}}y"),
        lambda: call("ZINCRBY", f"{{{n}}}y", 0.1, n % 7),
        lambda: call(
            "EVAL", "redis.call('rpush', KEYS[1], redis.call('incr', KEYS[2]))", 2, f"{{{n}}}l", f"{{{n}}}i"
        ),
        lambda: call("LPUSH" if small else "RPUSH", "{q}large", text, text),
        lambda: call("LMOVE", "{q}large", "{q}small", "LEFT" if small else "RIGHT", "LEFT"),
        lambda: call("LTRIM", "{q}small", 0, 9),
        lambda: (
            call("LSET", "{q}large", n, text)
            if small
            else call("LREM", "{q}large", 1, call("LINDEX", "{q}large", n))
        ),
        lambda: call("SADD", "large set", text) if small else call("SPOP", "large set"),
        lambda: call("ZINCRBY", "large zset", rng.random(), n) if small else call("ZPOPMIN", "large zset"),
        lambda: call("ZADD", "large zset", n, text),
        lambda: call("HINCRBY", "large hash", f"n{n}", 3) if small else call("HDEL", "large hash", n),
        lambda: call("APPEND", "large string", text) if small else call("SETBIT", "large string", n, 1),
        lambda: call("XADD", "large stream", "MAXLEN", "~", 900, "*", "trip", text * 9),
        lambda: (
            (got := delivered())
            and call(*(("XACK", "large stream", "g") if small else ("XDEL", "large stream")), got[0][1][0][0])
        ),
        lambda: call("PEXPIREAT", large, FAR + n) if small else call("PERSIST", large),
    ]


class Writer:
    """Random writes on a thread of their own."""

    def __init__(self, servers, seed):
        self.count = 0
        self._rng, self._client = random.Random(seed), Client(servers)
        self._client.fill(large_keys(self._rng))
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self):
        while not self._stop.is_set():
            self._rng.choice(writes(self._rng, self._client.call))()
            self.count += 1

    def wait_for(self, more):
        goal = self.count + more
        while self.count < goal:
            assert self._thread.is_alive()
            time.sleep(0.01)

    def close(self):
        self._stop.set()
        self._thread.join()


def writing(servers, seed=1):
    return contextlib.closing(Writer(servers, seed))
