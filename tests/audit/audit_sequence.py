"""One writer's run of transactions over a wide choice of commands, with Redis itself as the model.

A watched counter numbers the transactions, so each happens once however often it is sent. Afterwards they are
replayed on a lone Redis server, and all the replies and the final contents must match.
"""

import contextlib
import os
import subprocess
import time

from audit_model import FAR_FUTURE_MS
from audit_nodes import wait_for
from audit_wire import Failure, Link

REDIS = os.environ.get("REDIS_SERVER", "redis-server")
KEYS_A_TYPE = 12
# A word that is one of these letters in braces is drawn: a key of that type, or a value, member, number or deadline.
COMMANDS = """SET {S} {v}; SET {S} {v} PXAT {t}; SET {S} {v} KEEPTTL GET; SET {S} {n} NX; APPEND {S} {v}; GET {S}
SETRANGE {S} {n} {v}; GETRANGE {S} {n} -1; GETDEL {S}; GETEX {S} PERSIST; INCRBY {S} {n}; MSET {S} {v} {S} {v}
MGET {S} {S} {H}; STRLEN {S}; HSET {H} {m} {v}; HSET {H} {m} {n} {m} {n} {m} {v}; HSET {H} {pairs}; HSETNX {H} {m} {v}
HDEL {H} {m} {m}; HDEL {H} {members}; HINCRBY {H} {m} {n}; HMGET {H} {m} {m}; HLEN {H}; HGETALL {H}
RPUSH {L} {v} {m}; LPUSH {L} {members}; LPOP {L} {n}; RPOP {L}; LMOVE {L} {L} LEFT RIGHT; LSET {L} {n} {v}
LINSERT {L} BEFORE {m} {v}; LREM {L} 0 {m}; LTRIM {L} 1 300; LINDEX {L} {n}; BLPOP {L} 1
SADD {E} {m} {n}; SADD {E} {members}; SREM {E} {members}; SMOVE {E} {E} {m}; SUNIONSTORE {E} {E} {E}
SDIFFSTORE {E} {E} {E}; SCARD {E}; ZADD {Z} {n} {m}; ZADD {Z} {pairs}; ZADD {Z} GT CH {n} {m}; ZREM {Z} {members}
ZINCRBY {Z} {n} {m}; ZPOPMAX {Z} 3; ZREMRANGEBYSCORE {Z} {n} {n}; ZRANK {Z} {m}; ZRANGE {Z} 0 5 WITHSCORES
ZUNIONSTORE {Z} 2 {Z} {Z} AGGREGATE MAX; XADD {X} {id} f {v}; XADD {X} MAXLEN 150 {id} {m} {m}; XLEN {X}
XGROUP CREATE {X} g 0 MKSTREAM; XREADGROUP GROUP g c COUNT 2 STREAMS {X} >; XPENDING {X} g
DEL {K}; UNLINK {K}; PEXPIREAT {K} {t}; PEXPIREAT {K} {t}; PERSIST {K}; PEXPIRETIME {K}; PEXPIREAT {K} 1; TYPE {K}
RENAME {S} {S}; RENAME {H} {H}; RENAME {Z} {Z}; COPY {H} {H} REPLACE; COPY {L} {L} REPLACE; COPY {X} {X} REPLACE
SETBIT {S} {n} 1; BITFIELD {S} INCRBY u8 {n} {n}; BITOP XOR {S} {S} {S}; BITCOUNT {S}; MSETNX {S} {v} {S} {v}
HINCRBYFLOAT {H} {m} {n}; LMPOP 2 {L} {L} RIGHT COUNT 3; BLMOVE {L} {L} RIGHT LEFT 1; SORT {E} ALPHA STORE {L}
SINTERSTORE {E} {E} {E}; ZRANGESTORE {Z} {Z} 1 200; ZDIFFSTORE {Z} 2 {Z} {Z}; ZREMRANGEBYRANK {Z} 2 5; BZPOPMIN {Z} 1
XACK {X} g {ids}; XDEL {X} {ids}; XTRIM {X} MAXLEN {n}; XAUTOCLAIM {X} g d 0 0 COUNT 2 JUSTID
XGROUP DELCONSUMER {X} g d; COPY {E} {E} REPLACE; COPY {Z} {Z} REPLACE; RENAMENX {L} {L}
PFADD {P} {members}; PFADD {P} {crowd}; PFMERGE {P} {P} {P}; PFCOUNT {P}; PFCOUNT {P} {P}"""
TEMPLATES = [command.split() for command in COMMANDS.replace("\n", ";").split(";")]
READS = {
    "S": ("GET",),
    "H": ("HGETALL",),
    "L": ("LRANGE", 0, -1),
    "E": ("SMEMBERS",),
    "Z": ("ZRANGE", 0, -1, "WITHSCORES"),
    "X": ("XRANGE", "-", "+"),
    "P": ("PFCOUNT",),
}


@contextlib.contextmanager
def reference(folder, port):
    """Gives a link to an empty Redis."""
    options = ["--bind", "127.0.0.1", "--port", str(port), "--save", "", "--dir", folder]
    options += ["--requirepass", os.environ.get("QUORATE_PASSWORD", "")]
    with subprocess.Popen([REDIS, *options], stdout=subprocess.DEVNULL) as server:
        try:
            link = wait_for(lambda: Link(f"127.0.0.1:{port}", 60, tls=False), "Redis", 60)
            with contextlib.closing(link):
                yield link
        finally:
            server.kill()


def comparable(command, reply):
    """Leaves out what Redis does not fix: the order of a hash or set, and an error's wording."""
    if isinstance(reply, Failure):
        return reply.split()[0]
    if command[0] == "HGETALL":
        return sorted(zip(reply[::2], reply[1::2]))
    return sorted(reply) if command[0] == "SMEMBERS" else reply


class Sequence:
    def __init__(self, tag, protocol):
        self.prefix, self.counter, self.protocol = f"{{{tag}}}seq", f"{{{tag}}}seq", protocol
        self.sent, self.replies, self.times, self.complaints = [], {}, {}, []

    def keys(self):
        return [self.counter] + [f"{self.prefix}{kind}{i}" for kind in READS for i in range(KEYS_A_TYPE)]

    def step(self, client, rng):
        seen = client.send([("WATCH", self.counter), ("GET", self.counter)])
        if not seen or any(isinstance(reply, Failure) for reply in seen):
            return client.close()
        done = int(seen[1] or 0)
        if not max(self.replies, default=-1) < done <= len(self.sent):
            self.complaints.append(f"stale: {self.counter} is {done} after {len(self.sent)} were sent")
            return client.close()
        if done == len(self.sent):
            self.sent.append([self._draw(rng, done, place) for place in range(4)])
        replies = client.send([("MULTI",), ("INCR", self.counter), *self.sent[done], ("EXEC",)])
        if replies and isinstance(replies[-1], list):
            self.replies[done], self.times[done] = replies[-1][1:], time.monotonic()
        return None

    def contents(self, send):
        reads = [("GET", self.counter)]
        for key in self.keys()[1:]:
            name, *rest = READS[key[len(self.prefix)]]
            reads += [(name, key, *rest), ("PEXPIRETIME", key)] + [("XPENDING", key, "g")] * (
                name == "XRANGE"
            )
        return [
            (c, comparable(c, reply)) for c, reply in zip(reads, send([("MULTI",), *reads, ("EXEC",)])[-1])
        ]

    def check(self, redis, contents, kept_until):
        """The contents are those after some transaction, and after each that was acknowledged by `kept_until`."""
        yield from self.complaints[:3]
        done = int(contents[0][1] or 0)
        if any(number >= done and end < kept_until for number, end in self.times.items()):
            yield f"lost: {self.counter} is {done}, but {max(self.times) + 1} were acknowledged"
        if not redis:
            return
        redis.send([("FLUSHALL",)])
        redis.speak(self.protocol)
        for number, commands in enumerate(self.sent[:done]):
            expected = redis.send([("MULTI",), ("INCR", self.counter), *commands, ("EXEC",)])[-1][1:]
            for command, due, got in zip(commands, expected, self.replies.get(number, [])):
                if comparable(command, due) != comparable(command, got):
                    yield f"wrong: {str(command)[:200]} got {str(got)[:200]}, and from Redis {str(due)[:200]}"
                    return
        redis.speak(2)
        for (command, due), (_, got) in zip(self.contents(redis.send), contents):
            if due != got:
                yield f"wrong: {command} ends as {str(got)[:200]}, and in Redis as {str(due)[:200]}"

    def _draw(self, rng, number, place):
        def member():
            return f"m{rng.randrange(400)}"

        def words(word):
            match word.strip("{}") if word.startswith("{") else None:
                case None:
                    return [word]
                case "v":
                    return [f"{number}v" * rng.choice([0, 1, 1, 2, 4, 12, 30, 70, 300, rng.randrange(9000)])]
                case "m":
                    return [member()]
                case "n":
                    return [rng.randrange(100)]
                case "t":
                    return [FAR_FUTURE_MS + number]
                case "id":
                    return [f"{number + 1}-{place}"]
                case "ids":
                    return [f"{rng.randrange(number + 1)}-{rng.randrange(4)}" for _ in range(200)]
                case "members":
                    return [member() for _ in range(rng.randrange(1, 80))]
                case "crowd":
                    return [rng.getrandbits(32) for _ in range(rng.randrange(1500))]
                case "pairs":
                    return [w for _ in range(rng.randrange(1, 80)) for w in (rng.randrange(400), member())]
                case kind:
                    return [
                        f"{self.prefix}{rng.choice(list(READS)) if kind == 'K' else kind}{rng.randrange(KEYS_A_TYPE)}"
                    ]

        return tuple(drawn for word in rng.choice(TEMPLATES) for drawn in words(word))
