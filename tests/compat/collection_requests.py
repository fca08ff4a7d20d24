"""Random requests on lists, sets, sorted sets, geo and streams, for comparing two servers' replies.

A pattern is words. `[a b]` may be left out, `a|b` is one of them, `(a b)` repeats, and `<kind>` is drawn.
"""

import re

# ENTRIESREAD stays low because Valkey does not clamp it to the entries added, as Redis 8.8 and Quorate do.
PATTERNS = {
    "list": """
        lpush|rpush|rpush|lpushx|rpushx <key> (<word>)
        lpush|rpush <key> (<word>) (<word>) (<word>)
        lpop|rpop <key> [<int>]
        blpop|brpop <key> <key> 0.001
        lmpop 2 <key> <key> left|right [count <int>]
        blmpop 0.001 1 <key> left|right [count <int>]
        lmove <key> <key> left|right left|right
        blmove <key> <key> left|right left|right 0.001
        rpoplpush <key> <key>
        brpoplpush <key> <key> 0.001
        llen <key>
        lrange <key> <int> <int>
        ltrim <key> <int> -1|-2|<int>
        lindex <key> <int>
        lset <key> <int> <word>
        linsert <key> before|after <word> <word>
        lrem <key> <int> <word>
        lpos <key> <word> [rank <int>] [count <int>] [maxlen <int>]
        sort|sort_ro <key> [alpha] [asc|desc] [limit <int> <int>]
        sort <key> [alpha] [by nosort] [desc] [limit <int> <int>] store <key>
    """,
    "set": """
        sadd|sadd|srem <key> (<word>)
        sadd <key> <many>
        scard|smembers <key>
        sismember <key> <word>
        smismember <key> (<word>)
        smove <key> <key> <word>
        spop|srandmember <key> 0|100000
        sunion|sinter|sdiff (<key>)
        sunionstore|sinterstore|sdiffstore <key> (<key>)
        sintercard 2 <key> <key> [limit <int>]
        sscan <key> 0 count 100000 [match a*|1*]
        zunion|zinter|zdiff 2 <key> <key> [withscores]
    """,
    "sorted_set": """
        zadd <key> [nx|xx] [gt|lt] [ch] [incr] (<score> <word>)
        zadd <key> (<score> <word>) (<score> <word>)
        zadd <key> <scored>
        zincrby <key> <score> <word>
        zrem|zmscore <key> (<word>)
        zcard <key>
        zscore <key> <word>
        zrank|zrevrank <key> <word> [withscore]
        zpopmin|zpopmax <key> [<int>]
        bzpopmin|bzpopmax <key> <key> 0.001
        zmpop 2 <key> <key> min|max [count <int>]
        bzmpop 0.001 1 <key> min|max [count <int>]
        zrandmember <key> 0
        zrange <key> <int> <int> [rev] [withscores]
        zrevrange <key> <int> <int> [withscores]
        zrange <key> <bound> <bound> byscore [rev] [limit <offset> <int>] [withscores]
        zrangebyscore|zrevrangebyscore <key> <bound> <bound> [withscores] [limit <offset> <int>]
        zrangestore <key> <key> <int> <int> [byscore] [rev] [limit <offset> <int>]
        zcount|zcount|zremrangebyscore <key> <bound> <bound>
        zremrangebyrank <key> <int> <int>
        zunion|zinter 2 <key> <key> [weights <score> <score>] [aggregate sum|min|max] [withscores]
        zunionstore|zinterstore <key> 3 <key> <key> <key> [weights <score> 1 2] [aggregate sum|min|max]
        zdiff 2 <key> <key> [withscores]
        zdiffstore <key> 2 <key> <key>
        zintercard 2 <key> <key> [limit <int>]
        zscan <key> 0 count 100000 [match a*|1*] noscores
        sort <key> by nosort [desc] [limit <int> <int>]
    """,
    "lexical": """
        zadd <key> (0 <word>) (0 <word>)
        zrangebylex|zrevrangebylex <key> <name> <name> [limit <offset> <int>]
        zrange <key> <name> <name> bylex [rev] [limit <offset> <int>]
        zlexcount|zlexcount|zremrangebylex <key> <name> <name>
    """,
    "geo": """
        geoadd <key> [nx|xx] [ch] (<point> <word>)
        geoadd <key> <places>
        geopos|geohash <key> (<word>)
        geodist <key> <word> <word> [<unit>]
        geosearch <key> fromlonlat <point> byradius <length> <unit> asc count <int> [withdist]
        geosearch <key> frommember <word> bybox <length> <length> <unit> [asc|desc] [count <int> [any]] <with>
        geosearch <key> fromlonlat <point> byradius <length> <unit> [asc|desc] [count <int> [any]] <with>
        geosearch <key> bypolygon 4 <point> <point> <point> <point> [asc|desc] [count <int>] <with>
        geosearchstore <key> <key> fromlonlat <point> bybox <length> <length> <unit> [count <int>]
        georadius|georadius_ro <key> <point> <length> <unit> [asc|desc] [count <int>] <with>
        georadiusbymember|georadiusbymember_ro <key> <word> <length> <unit> [count <int>] <with>
        georadius <key> <point> <length> <unit> [count <int>] store <key>
    """,
    "stream": """
        xadd <key> [nomkstream] <new> (f|g <int>)
        xadd <key> <new> (f|g <int>)
        xadd <key> <new> f v
        xadd <key> maxlen [=|~] 20|<int> [limit <int>] <new> f v
        xtrim <key> maxlen [=|~] 20|<int> [limit <int>]
        xtrim <key> minid [=|~] <id>
        xlen <key>
        xrange|xrevrange <key> <edge> <edge> [count <int>]
        xdel <key> (<id>)
        xsetid <key> <id> [entriesadded <int>] [maxdeletedid <id>]
        xread [count <int>] [block 1] streams <key> <key> $|+|<id> <id>
        xgroup create <key> <group> $|0|<id> [mkstream] [entriesread -2|-1|0]
        xgroup setid <key> <group> $|<id> [entriesread -2|-1|0]
        xgroup createconsumer|delconsumer <key> <group> <consumer>
        xgroup destroy <key> <group>|other
        xreadgroup group <group> <consumer> [count <int>] [block 1] [noack] streams <key> >|>|0|<id>
        xreadgroup group <group> <consumer> count 2 streams <key> >
        xack <key> <group> (<id>)
        xpending <key> <group> [[idle 0] <edge> <edge> <int> [<consumer>]]
        xclaim <key> <group> <consumer> 0|9999999 (<id>) [retrycount <int>] [force] [justid] [lastid <id>]
        xautoclaim <key> <group> <consumer> 0|9999999 <edge> [count <int>] [justid]
        xinfo stream <key> [full [count <int>]]
        xinfo groups <key>
        xinfo consumers <key> <group>
    """,
}
ODD_WORDS = ["", "x", "0", "1.5", "nan", "9223372036854775807", "count", "(", "-"]
# A wrong word in these could wait for long, or let each server choose at random.
FRAGILE = re.compile(r"^b|block|rand|spop|scan|x(auto)?claim|xpending")


class CollectionRequests:
    """The requests of one family. Its keys share a slot, and now and then one has another type."""

    def __init__(self, family, rng):
        self.family = family
        self.rng = rng
        self.patterns = [line.strip() for line in PATTERNS[family].strip().splitlines()]
        self.millis = 1
        self.town = (
            rng.uniform(-170, 170),
            rng.uniform(-75, 75),
            10 ** rng.uniform(-2, 1),
        )

    def request(self):
        rng = self.rng
        if rng.random() < 0.01:
            return self.expand(rng.choice(["del <key>", "del <key> <key>", "set {c}2 text"]))
        pattern = rng.choice(self.patterns)
        words = self.expand(pattern)
        if rng.random() < 0.1 and not FRAGILE.search(pattern):
            at = rng.randrange(1, len(words))
            if not any(word.startswith("{c}") for word in words[at:]) and self.family != "lexical":
                words[at : at + rng.randrange(2)] = rng.sample(ODD_WORDS, rng.randrange(2))
        return words

    def expand(self, pattern):
        rng = self.rng
        while "[" in pattern:
            pattern = re.sub(
                r"\[([^][]*)\]",
                lambda part: part[1] if rng.random() < 0.4 else "",
                pattern,
            )
        pattern = re.sub(r"\((.*?)\)", lambda part: f"{part[1]} " * rng.randint(1, 3), pattern)
        words = []
        for word in pattern.split():
            word = rng.choice(word.split("|"))
            words += self.draw(word[1:-1]).split() if re.fullmatch(r"<\w+>", word) else [word]
        return words

    def draw(self, kind):
        rng = self.rng
        match kind:
            case "key":
                return "{c}" + rng.choice("0001112")
            case "word":
                return rng.choice(
                    [
                        rng.choice("abcdef"),
                        str(rng.randrange(12)),
                        rng.choice(["7", "a" * 300]),
                    ]
                )
            case "int":
                return str(rng.choice([rng.randint(-4, 4), rng.randint(0, 9), rng.randint(-200, 200)]))
            case "offset":
                return str(rng.choice([0, 1, rng.randrange(9), rng.randrange(200)]))
            case "score":
                odd = rng.choice(["inf", "-inf", "1e100", "0.1", repr(rng.uniform(-9, 9))])
                return rng.choice([odd, str(rng.randint(1, 9)), str(rng.randint(1, 9))])
            case "bound":
                return rng.choice(["", "("]) + self.draw("score")
            case "name":
                return rng.choice("([") + self.draw("word") if rng.random() < 0.8 else rng.choice("-+x")
            case "many" | "scored" | "places":
                before = {"many": "", "scored": "<score>", "places": "<point>"}[kind]
                members = [f"{before} {rng.randrange(400)}" for _ in range(rng.choice([2, 2, 150]))]
                return " ".join(self.expand(" ".join(members)))
            case "point":
                longitude, latitude, span = self.town
                return f"{longitude + span * rng.random():.7f} {latitude + span * rng.random():.7f}"
            case "length":
                return f"{self.town[2] * 10 ** rng.uniform(0, 3):.3f}"
            case "unit":
                return rng.choice(["km", "km", "KM", "m", "mi", "ft"])
            case "with":
                return " ".join(self.expand("[withdist] [withcoord] [withhash]"))
            case "new":
                self.millis += rng.randrange(2)
                return f"{self.millis}-{rng.choice('***1')}"
            case "id":
                return f"{max(0, self.millis - rng.randrange(12))}{rng.choice(['', '-0', '-1'])}"
            case "edge":
                return rng.choice(["-", "+", self.draw("id"), "(" + self.draw("id")])
        return kind + rng.choice("01")


UNORDERED = {"smembers", "spop", "srandmember", "sunion", "sinter", "sdiff"}
VARYING_FIELDS = {
    b"idle",
    b"inactive",
    b"seen-time",
    b"active-time",
    b"radix-tree-keys",
    b"radix-tree-nodes",
}


def comparable(words, reply):
    """The reply, as nested lists, without what may differ: times, and the order of a set."""
    if not isinstance(reply, list):
        return _as_number(reply) if words[0].lstrip("b").startswith("z") else reply
    if words[0] in UNORDERED:
        return sorted(reply)
    if words[0].endswith("scan"):
        return sorted(reply[1], key=str)
    if words[0] == "xpending" and len(words) > 3:
        return [entry[:2] + entry[3:] for entry in reply]
    if words[0] == "xinfo":
        kept = [item for before, item in zip([None, *reply], reply) if not _is_varying(before)]
        return [comparable(words, item) for item in kept if not (isinstance(item, int) and item > 10**12)]
    return [comparable(words, item) for item in reply]


def without_negative_lag(reply):
    """For the other server's XINFO. Valkey's lag goes negative once XSETID has lowered the count of entries."""
    if not isinstance(reply, list):
        return reply
    return [
        max(item, 0) if before == b"lag" and isinstance(item, int) else without_negative_lag(item)
        for before, item in zip([None, *reply], reply)
    ]


def _as_number(reply):
    """Valkey sometimes prints a score with one digit more than it needs."""
    number = isinstance(reply, bytes) and re.fullmatch(rb"(,?)(-?[\d.]{16,}(e.\d+)?)\s*", reply)
    return (number[1], float(number[2])) if number else reply


def _is_varying(name):
    return isinstance(name, bytes) and name in VARYING_FIELDS
