"""No command takes a node past its container. The memory is measured from outside, by the kernel."""

import contextlib

import pytest
from harness import Error, wait_until

pytestmark = pytest.mark.slow  # Under a sanitizer, most of a process's memory is the sanitizer's.

TOTAL = 160 << 20
RESERVE = TOTAL // 16
DATA = 70 << 20
ALL = 10**9
NEAR = "0 0 500 km"

# For each type: how to add elements to the key k, and the commands that can work on all of it. MOST stands for
# nearly as many elements as it has. Those that leave the key smaller come last.
TYPES = {
    "string": (
        None,
        """get k; getrange k 0 -1; substr k 0 -1; mget k k; getex k; getset k v; set k v get; getdel k; lcs o k;
        bitop not o k; setbit k 4000000000 1; setrange k 500000000 v; bitfield k set u8 4000000000 1;
        append k LONG; append k LONG; append k LONG; append k LONG; append k LONG; append k LONG""",
    ),
    "list": (
        lambda names: ("RPUSH", "{a}k", *names),
        f"""lrange k 0 -1; lpos k 7 count 0; sort_ro k alpha limit 0 1; sort k by nosort store o; lpop k MOST;
        rpop k MOST; lmpop 1 k left count {ALL}; blmpop 0 1 k left count {ALL}; lrem k 0 7; ltrim k 0 1""",
    ),
    "hash": (
        lambda names: ("HSET", "{a}k", *(word for name in names for word in (name, name))),
        f"hgetall k; hkeys k; hvals k; hrandfield k MOST withvalues; hscan k 0 count {ALL}",
    ),
    "set": (
        lambda names: ("SADD", "{a}k", *names),
        f"""smembers k; srandmember k MOST; sscan k 0 count {ALL}; sunion k k k; sinter k k; sdiff k o;
        sintercard 2 k k; sunionstore o k; sinterstore o k; sdiffstore o k; sort k alpha; spop k MOST""",
    ),
    "zset": (
        lambda names: ("GEOADD", "{a}k", *(word for name in names for word in (0, 0, name))),
        f"""zrange k 0 -1 withscores; zrevrange k 0 -1; zrangebyscore k 0 inf; zrevrangebyscore k inf 0;
        zrangebylex k - +; zrevrangebylex k + -; zrandmember k MOST; zscan k 0 count {ALL}; zunion 2 k k;
        zinter 2 k k; zdiff 1 k; zintercard 2 k k; zunionstore o 2 k k; zinterstore o 1 k; zdiffstore o 1 k;
        zrangestore o k 0 -1; georadius k {NEAR} store o; georadius_ro k {NEAR}; georadiusbymember k FIRST 1 km;
        georadiusbymember_ro k FIRST 1 km; geosearch k frommember FIRST byradius 1 km desc count 1;
        geosearchstore o k frommember FIRST byradius 1 km; zpopmin k MOST; zpopmax k MOST; zmpop 1 k min count MOST;
        bzmpop 0 1 k min count MOST; zremrangebyrank k 0 MOST; zremrangebylex k (FIRST +; zremrangebyscore k 0 inf""",
    ),
    "stream": (
        lambda names: (
            "EVAL",
            "for _, v in ipairs(ARGV) do redis.call('XADD', KEYS[1], '*', 'f', v) end",
            1,
            "{a}k",
            *names,
        ),
        f"""xrange k - +; xrevrange k + -; xread streams k 0; xinfo stream k full count 0; xgroup create k g 0;
        xreadgroup group g c streams k >; xpending k g - + {ALL}; xautoclaim k g c 0 0 count {ALL}; xtrim k maxlen 1""",
    ),
}
FOR_ANY_TYPE = f"dump k; rdbdump k 11; copy k o; rename k o; renamenx o k; keys *; scan 0 count {ALL}"

# What these take is bounded by their arguments, or by one element, which was once an argument.
SMALL = """decr decrby delifeq incr incrby incrbyfloat mset msetex msetnx psetex setex setnx strlen bitcount bitfield_ro
    bitpos getbit pfadd pfcount pfmerge dbsize del exists expire expireat expiretime flushall flushdb move object persist
    pexpire pexpireat pexpiretime pttl randomkey touch ttl type unlink hdel hexists hexpire hexpireat hexpiretime hget
    hgetdel hgetex hincrby hincrbyfloat hlen hmget hmset hpersist hpexpire hpexpireat hpexpiretime hpttl hset hsetex
    hsetnx hstrlen httl blmove blpop brpop brpoplpush lindex linsert llen lmove lpush lpushx lset rpoplpush rpush rpushx
    sadd scard sismember smismember smove srem bzpopmax bzpopmin zadd zcard zcount zincrby zlexcount zmscore zrank zrem
    zrevrank zscore geoadd geodist geohash geopos xack xadd xclaim xdel xlen xsetid""".split()


@pytest.fixture
def node(make_cluster, in_container):
    cluster = make_cluster(shards=1, replicas=0, start=False)
    (node,) = cluster.nodes
    node.wrapper = in_container(TOTAL)
    cluster.start()
    cluster.create(1, 0)
    return node


def send_and_drain(node, *requests):
    """Parsing a reply of a million elements would take most of the test's time."""
    with node.connect(120) as client:
        client.send(*requests, ("ECHO", "the end"))
        tail = b""
        while not tail.endswith(b"the end\r\n") and (more := client.socket.recv(1 << 20)):
            tail = tail[-16:] + more


def test_every_command_on_data_is_walked(node):
    walked = {
        line.split()[0]
        for lines in (FOR_ANY_TYPE, *(t[1] for t in TYPES.values()))
        for line in lines.split(";")
    }
    groups = "keyspace string bitmap hyperloglog hash list set sortedset geo stream".split()
    names = {name.partition("|")[0] for group in groups for name in node.call("ACL", "CAT", group)}
    assert names - walked - set(SMALL) == {"restore"}  # It has a test of its own.


@pytest.mark.parametrize(
    ("kind", "width"), [("string", 0), *((kind, w) for kind in list(TYPES)[1:] for w in (8, 1000))]
)
def test_no_command_on_a_large_key_passes_the_container(node, kind, width):
    add, lines = TYPES[kind]
    count = 0
    with node.connect() as client:
        while int(node.info("memory")["budget_data"]) < DATA:
            names = [b"%0*d" % (width, n) for n in range(count, count + 400_000 // (width + 20))]
            request = add(names) if add else ("APPEND", "{a}k", "x" * 1_000_000)
            wait_until(lambda request=request: not isinstance(client.call(*request), Error), "room")
            count += len(names)
    first = "0" * width
    words = {
        "k": "{a}k",
        "o": "{a}o",
        "MOST": count - 10,
        "FIRST": first,
        "(FIRST": f"({first}",
        "LONG": "x" * 1_000_000,
    }
    over = {}
    for line in f"{FOR_ANY_TYPE}; {lines}".split(";"):
        request = [words.get(word, word) for word in line.split()]
        for form, requests in {
            "in a script": [("EVAL", "return redis.call(unpack(ARGV))", 1, "{a}k", *request)],
            "in a transaction": [("MULTI",), request, ("EXEC",)],
            "in ONCE": [("ONCE", "{a}token", 1000, *request), ("DEL", "{a}token")],
            "alone": [request],
        }.items():
            send_and_drain(node, *requests)
            if (most := node.peak()) > TOTAL:
                over[f"{line.strip()}, {form}"] = most >> 20
    assert not over


@pytest.mark.parametrize("count", [400_000, 500_000, 750_000, 1_100_000])
def test_the_parts_of_a_request_fit_the_room_together(node, count):
    """The pop fills its reply, its effects, its undo log and the interpreter, and the rollback grows the tree."""
    with node.connect() as client:
        for first in range(0, count, 10_000):
            request = TYPES["zset"][0](b"%08d" % n for n in range(first, first + 10_000))
            wait_until(lambda request=request: not isinstance(client.call(*request), Error), "room")
    for tenths in (10, 7, 5, 4, 3):
        pop = ("ZPOPMIN", "{a}k", count * tenths // 10 - 10)
        send_and_drain(node, ("EVAL", "return redis.call(unpack(ARGV))", 1, "{a}k", *pop))
        assert node.peak() <= TOTAL - RESERVE // 2


def test_a_script_near_its_limit_collects_no_garbage_at_each_command(node):
    script = """
        local held, long = {}, ('x'):rep(1024):rep(512)
        for i = 1, tonumber(ARGV[1]) do held[i] = long .. i end
        local kept, collections = collectgarbage('count'), 0
        for i = 1, 100 do
          redis.call('PING')  -- Its reply is garbage.
          local now = collectgarbage('count')
          if now <= kept then collections = collections + 1 end
          kept = now
        end
        return collections"""
    counts = [node.call("EVAL", script, 0, strings) for strings in range(10, 200, 7)]
    fitted = [count for count in counts if not isinstance(count, Error)]
    assert max(fitted) < 5 and 5 < len(fitted) < len(counts)


def test_a_long_list_that_fits_can_be_exported(node):
    for _ in range(25):
        node.call("RPUSH", "k", *[1234] * 100_000)
    wait_until(lambda: not isinstance(node.call("RDBDUMP", "k", 11), Error), "the payload", 20)
    assert node.peak() <= TOTAL


def test_a_compressed_payload_is_not_unpacked_past_the_container(node):
    copies = 1_000_000
    packed = b"\x00x" + b"\xe0\xff\x00" * copies
    body = b"\x00\xc3\x80%b\x80%b%b\x0a\x00" % (
        len(packed).to_bytes(4),
        (1 + 264 * copies).to_bytes(4),
        packed,
    )
    table, crc = list(range(256)), 0
    for _ in range(8):
        table = [n >> 1 ^ (0x95AC9329AC4BC9B5 if n & 1 else 0) for n in table]
    for byte in body:
        crc = table[crc & 255 ^ byte] ^ crc >> 8
    assert node.call("RESTORE", "k", 0, body + crc.to_bytes(8, "little")).startswith("OOM")
    assert node.peak() <= TOTAL


@pytest.mark.parametrize("way", ["script", "consumers", "messages"])
def test_requests_that_run_at_maxmemory_stop_within_the_container(node, way):
    pop_and_store = "redis.call('LPOP', KEYS[1]) redis.call('SET', KEYS[2], ('x'):rep(500000))"
    publish = "for i = 1, 60 do redis.call('PUBLISH', 'c', ('x'):rep(1000000)) end"
    request = {
        "script": lambda n: ("EVAL", pop_and_store, 2, "{a}jobs", f"{{a}}{n}"),
        "consumers": lambda n: ("XREADGROUP", "GROUP", n, "c", "STREAMS", "{a}k", ">"),
        "messages": lambda n: ("EVAL", publish, 0),
    }[way]
    with node.connect() as client:
        client.call("RPUSH", "{a}jobs", *range(1000))
        client.call(*TYPES["stream"][0](range(10_000)))
        client.pipeline(("XGROUP", "CREATE", "{a}k", n, 0) for n in range(1000))
        client.pipeline(("SETRANGE", n, 100_000, "x") for n in range(DATA // 100_000))
        for n in range(1000):
            reply = client.call(*request(n))
            assert node.peak() <= TOTAL
            if isinstance(reply, Error):
                break
        assert reply.startswith("OOM")
    assert node.call("DEL", "{a}k") == 1


@pytest.mark.parametrize("at_once", [500, 100_000])
def test_patterns_stop_within_the_container(node, at_once):
    patterns = [f"trip:{n}:*" for n in range(100_000)]
    with contextlib.suppress(ConnectionError):
        send_and_drain(
            node,
            *(("PSUBSCRIBE", *patterns[n : n + at_once]) for n in range(0, len(patterns), at_once)),
            ("RESET",),
        )
    assert node.peak() <= TOTAL
    wait_until(lambda: node.call("SET", "key", 1) == "OK", "a write")
