"""Random requests on strings, keys, hashes, bitmaps, transactions and scripts.

The notation is that of collection_requests.py.
"""

from collection_requests import CollectionRequests

PATTERNS = {
    "string": """
        set <key> <value> [nx|xx] [get] [keepttl]
        set <key> <value> [nx|xx] [get] ex|px|exat|pxat <time>
        set <key> <value> ifeq <value> [get]
        delifeq|setnx|getset|append <key> <value>
        setex|psetex <key> <time> <value>
        get|get|getdel|strlen|incr|decr|persist|ttl <key>
        getex <key> [ex|px|exat|pxat <time>] [persist]
        mget (<key>)
        mset|msetnx (<key> <value>)
        incrby|decrby <key> <value>|<int>
        incrbyfloat <key> <value>|<score>
        setrange <key> <offset>|<int> <value>
        getrange|substr <key> <int> <int>
        lcs <key> <key> [len] [idx] [minmatchlen <int>] [withmatchlen]
    """,
    "key": """
        set|rpush|sadd <key> <value>
        hset|zadd <key> 1 <value>
        del|unlink|exists|touch (<key>)
        type|persist|ttl|pttl|expiretime|pexpiretime <key>
        expire|pexpire|expireat|pexpireat <key> <time> [nx|xx] [gt|lt]
        rename|renamenx <key> <key>
        copy <key> <key> [db 0] [replace]
        keys *|*1|{c}?|x
        scan 0 count 1000000 [match *1] [type string|hash|list]
    """,
    "hash": """
        hset|hset|hmset <key> (<word> <value>)
        hset <key> <scored>
        hsetnx|hincrby|hincrbyfloat <key> <word> <value>|<int>
        hget|hexists|hstrlen <key> <word>
        hmget|hdel <key> (<word>)
        hgetall|hkeys|hvals|hlen <key>
        hrandfield <key> 0
        hscan <key> 0 count 1000000 [match a*|1*] [novalues]
    """,
    "hash_expiry": """
        hset <key> (<word> <value>)
        hincrby <key> <word> 1
        hgetall|hlen <key>
        hexpire|hpexpire|hexpireat|hpexpireat <key> <time> [nx|xx|gt|lt] fields 2 <word> <word>
        httl|hpttl|hexpiretime|hpersist|hgetdel <key> fields 2 <word> <word>
        hgetex <key> [ex|pxat <time>] [persist] fields 1 <word>
        hsetex <key> [fnx|fxx] [ex|pxat <time>] [keepttl] fields 1 <word> <value>
    """,
    "bitmap": """
        set <key> <value>
        get <key>
        setbit <key> <offset> 0|1
        getbit <key> <offset>
        bitcount <key> [<int> <int> [byte|bit]]
        bitpos <key> 0|1 [<int> [<int> [byte|bit]]]
        bitop and|or|xor|not <key> (<key>)
        bitfield <key> ([overflow wrap|sat|fail] set|incrby <width> <offset>|#1 <int>)
        bitfield|bitfield_ro <key> (get <width> <offset>)
    """,
    "transaction": """
        multi
        exec
        exec
        discard|unwatch|ping|nonsense
        watch <key>
        set|rpush|incrby <key> <int>
        get|lpop|del <key>
        blpop <key> 0.001
        eval <script> 1 <key> <value>
    """,
    "script": """
        eval|eval|eval_ro <script> 1 <key> <value> <int>
        eval|eval_ro <script> 0|<int>
    """,
}
SCRIPTS = [
    "return redis.call('set', KEYS[1], ARGV[1])",
    "return {redis.pcall('get', KEYS[1]), redis.pcall('incrby', KEYS[1], tonumber(ARGV[2]) or 1)}",
    "redis.setresp(3) redis.pcall('zadd', KEYS[1], 1.5, 'm') return redis.pcall('zscore', KEYS[1], 'm')",
    "return {tonumber(ARGV[1]), ARGV, true, false, {ok = 'fine'}, {err = 'MY error'}}",
    "return {cmsgpack.pack(ARGV, tonumber(ARGV[1])), cmsgpack.unpack(cmsgpack.pack({ARGV[1], {-1}}))}",
    "return {cjson.encode(ARGV), redis.sha1hex(ARGV[1] or ''), bit.tohex(#ARGV)}",
    "local p = struct.pack('>!4bi2Hs', 1, ARGV[2], 70000, ARGV[1]) return {p, struct.unpack('<hI3', p)}",
]
PATTERN_PIECES = "a b . %a %d %W [ab] [^a%d] [a-c] * + - ? ( ) () ^ $ %b12 %f[%d] %1".split()
PATTERN_CALLS = ["find, s, p", "match, s, p, 2", "gsub, s, p, '<%0>'", "gsub, s, p, '%1', 2", "gmatch(s, p)"]
VALUES = [
    "",
    "0",
    "-1",
    "10",
    "007",
    "1.5",
    " 1",
    "9223372036854775807",
    "-9223372036854775808",
    "text",
    "x" * 200,
]
# Past, or so far apart that the moment of asking cannot change their order.
TIMES = ["-1", "0", "4000000000", "6000000000", "5000000000000", "9223372036854775807"]


class CoreRequests(CollectionRequests):
    def __init__(self, family, rng):
        super().__init__("list", rng)
        self.family = family
        self.patterns = [line.strip() for line in PATTERNS[family].strip().splitlines()]

    def request(self):
        pattern = self.rng.choice(self.patterns)
        plain = self.family in ("transaction", "script")  # These take no wrong words.
        words = self.expand(pattern) if plain else super().request()
        if "fields" not in words and words[0].startswith(
            ("httl", "hpttl", "hexpiretime", "hpersist", "hgetdel")
        ):
            return self.request()  # Valkey does not check that word, and Quorate does.
        return [self.drawn_later(word) for word in words]

    def draw(self, kind):
        match kind:
            case "value" | "script":  # These may hold spaces.
                return f"?{kind}"
            case "time":
                return self.rng.choice(TIMES)
            case "width":
                return self.rng.choice(["i", "u"]) + self.rng.choice(["1", "5", "8", "33", "63", "64"])
        return super().draw(kind)

    def drawn_later(self, word):
        rng = self.rng
        if word == "?value":
            return rng.choice(VALUES)
        if word == "?script" and rng.random() < 0.5:
            subject = "".join(rng.choices("aab12 c", k=rng.randrange(10)))
            pattern = "".join(rng.choices(PATTERN_PIECES, k=rng.randint(1, 5)))
            call = rng.choice(PATTERN_CALLS)
            return (
                f"local s, p = '{subject}', '{pattern}' local r = {{pcall(string.{call})}} return r[1] and r"
            )
        return rng.choice(SCRIPTS) if word == "?script" else word
