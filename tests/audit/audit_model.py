"""What the audited commands must answer, taken from the Redis command reference."""

import json

# Runs a JSON list of commands. Lua turns a nil reply into false, which comes back as nil.
SCRIPT = """local replies = {}
for i, command in ipairs(cjson.decode(ARGV[1])) do replies[i] = redis.call(unpack(command)) end
return replies"""
LIBRARY = f"#!lua name=audit\nredis.register_function('audit', function(KEYS, ARGV) {SCRIPT} end)"
FAR_FUTURE_MS = 4_000_000_000_000

# Objects that only grow, so that bare commands show their own order: add, size, read all.
GROWING = {
    "string": (lambda k, t: ("APPEND", k, t), "STRLEN", lambda k: ("GET", k)),
    "list": (lambda k, t: ("RPUSH", k, t), "LLEN", lambda k: ("LRANGE", k, 0, -1)),
    "stream": (lambda k, t: ("XADD", k, "*", "t", t), "XLEN", lambda k: ("XRANGE", k, "-", "+")),
    "hash": (lambda k, t: ("HSET", k, t, 1), "HLEN", lambda k: ("HKEYS", k)),
    "set": (lambda k, t: ("SADD", k, t), "SCARD", lambda k: ("SMEMBERS", k)),
    "zset": (lambda k, t: ("ZADD", k, int(t) % 97, t), "ZCARD", lambda k: ("ZRANGE", k, 0, -1)),
    "geo": (lambda k, t: ("GEOADD", k, int(t) % 90, 50, t), "ZCARD", lambda k: ("ZRANGE", k, 0, -1)),
}
TOKEN_WIDTH = 9

# Writes whose effects depend on chance or the time. No model fits them, but every copy must end the same.
UNFORESEEABLE = """SADD {key}e {n} {m} {n}x; SPOP {key}e 2; HSET {key}h {n} 1; HPEXPIRE {key}h {m}0 FIELDS 1 {n}
HINCRBYFLOAT {key}h {n} 0.1; SET {key}s {n} PX {m}; INCRBYFLOAT {key}s 0.1; PEXPIRE {key}z {m}00; GEOADD {key}z {n} 5 {m}
GEOSEARCHSTORE {key}y {key}z FROMLONLAT 20 5 BYRADIUS 3000 km COUNT 9 ANY; XADD {key}x MAXLEN ~ 120 * f {n}
XGROUP CREATE {key}x g 0 MKSTREAM; XREADGROUP GROUP g c{n} COUNT 2 STREAMS {key}x >; XAUTOCLAIM {key}x g d {m}0 0 COUNT 3
EVAL return(redis.call('SET',KEYS[1],redis.call('TIME')[2]..math.random(99))) 1 {key}s""".replace(
    "\n", ";"
).split(";")


def tokens_in(kind, reply):
    if kind == "string":
        return [reply[i : i + TOKEN_WIDTH] for i in range(0, len(reply or ""), TOKEN_WIDTH)]
    if kind == "stream":
        return [entry[1][1] for entry in reply]
    return sorted(reply) if kind in ("hash", "set") else reply


def blob_of(token):
    """A value of 9 bytes to 72 KB that no other write shares."""
    return token * (1, 3, 12, 120, 3700, 8000)[int(token) % 6]


def name_of_blob(value):
    if value is None:
        return None
    token = value[:TOKEN_WIDTH]
    return token if token.isdigit() and value == blob_of(token) else f"garbled {value[:40]}"


def draw_change(rng, token):
    """One command on the keys of a mixed object. Keys lack their hash tag."""
    member, amount = f"m{rng.randrange(200)}", str(rng.randrange(1, 100))
    return rng.choice(
        [
            ("SET", "s", token, "GET"),
            ("GETDEL", "s"),
            ("INCRBY", "n", amount),
            ("HINCRBY", "h", member, amount),
            ("HDEL", "h", member),
            ("HPEXPIREAT", "h", str(FAR_FUTURE_MS + int(amount)), "FIELDS", "1", member),
            ("SADD", "e", member),
            ("SREM", "e", member),
            ("ZINCRBY", "z", amount, member),
            ("ZINCRBY", "z", amount, member),
            ("ZPOPMIN", "z"),
            ("RPUSH", "l", token),
            ("LPOP", "l"),
        ]
    )


def draw_read(rng):
    member = f"m{rng.randrange(200)}"
    return [("GET", "s"), ("GET", "n"), ("HGET", "h", member), ("SCARD", "e"), ("ZSCORE", "z", member)]


READ_ALL = [
    ("GET", "s"),
    ("GET", "n"),
    ("HMGET", "h", *(f"m{i}" for i in range(200))),
    ("HPEXPIRETIME", "h", "FIELDS", 200, *(f"m{i}" for i in range(200))),
    ("SMISMEMBER", "e", *(f"m{i}" for i in range(200))),
    ("ZRANGE", "z", "0", "-1", "WITHSCORES"),
    ("LRANGE", "l", "0", "-1"),
]


def tagged(tag, commands):
    return [(name, f"{{{tag}}}{key}", *rest) for name, key, *rest in commands]


def as_script(tag, call, commands):
    return (*call, 1, f"{{{tag}}}mixed", json.dumps(tagged(tag, commands)))


def text(value):
    return None if value is None else str(value)


class Mixed:
    """A string, a counter, a hash, a set, a sorted set and a list that change together."""

    def __init__(self):
        self.strings, self.hash, self.set, self.scores, self.list = {}, {}, set(), {}, []
        self.deadlines = {}

    def ranking(self):
        return [w for score, m in sorted((s, m) for m, s in self.scores.items()) for w in (m, str(score))]

    def run(self, name, key, *words):
        match name:
            case "GET":
                return text(self.strings.get(key))
            case "SET":
                old, self.strings[key] = self.strings.get(key), words[0]
                return old
            case "GETDEL":
                return self.strings.pop(key, None)
            case "INCRBY":
                self.strings[key] = self.strings.get(key, 0) + int(words[0])
                return self.strings[key]
            case "HINCRBY":
                self.hash[words[0]] = self.hash.get(words[0], 0) + int(words[1])
                return self.hash[words[0]]
            case "HPEXPIREAT":
                if words[-1] not in self.hash:
                    return [-2]
                self.deadlines[words[-1]] = int(words[0])
                return [1]
            case "HPEXPIRETIME":
                return [self.deadlines.get(word, -1) if word in self.hash else -2 for word in words[2:]]
            case "HDEL":
                self.deadlines.pop(words[0], None)
                return int(self.hash.pop(words[0], None) is not None)
            case "HGET":
                return text(self.hash.get(words[0]))
            case "HMGET":
                return [text(self.hash.get(word)) for word in words]
            case "SADD" | "SREM":
                before = len(self.set)
                (self.set.add if name == "SADD" else self.set.discard)(words[0])
                return abs(len(self.set) - before)
            case "SCARD":
                return len(self.set)
            case "SMISMEMBER":
                return [int(word in self.set) for word in words]
            case "ZINCRBY":
                self.scores[words[1]] = self.scores.get(words[1], 0) + int(words[0])
                return str(self.scores[words[1]])
            case "ZPOPMIN":
                if lowest := self.ranking()[:2]:
                    del self.scores[lowest[0]]
                return lowest
            case "ZSCORE":
                return text(self.scores.get(words[0]))
            case "ZRANGE":
                return self.ranking()
            case "RPUSH":
                self.list.append(words[0])
                return len(self.list)
            case "LPOP":
                return self.list.pop(0) if self.list else None
            case "LRANGE":
                return list(self.list)
        raise ValueError(name)
