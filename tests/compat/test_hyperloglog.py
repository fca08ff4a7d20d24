"""Sketches are a real server's, byte for byte, and each side counts and extends the other's."""

import random

import pytest
import redis
from reference import reference_server


@pytest.fixture
def sides(make_cluster, ports, folder):
    cluster = make_cluster(shards=1)
    with reference_server(ports.take(), folder) as port:
        yield redis.Redis(port=cluster.primary().port), redis.Redis(port=port)
    cluster.wait_identical()


def same(sides, *command):
    def answer(side):
        try:
            return side.execute_command(*command)
        except redis.ResponseError as error:
            return str(error)

    ours, theirs = map(answer, sides)
    assert ours == theirs, command[:3]
    return ours


def test_sketches_match_from_empty_to_dense(sides):
    draw = random.Random(1)
    seen = set()
    for batch in [0, *[1] * 50, *[7] * 300, *[5000] * 20]:
        elements = [draw.randbytes(draw.randrange(20)) for _ in range(batch)]
        seen.update(elements)
        same(sides, "PFADD", "{h}all", *elements)
        same(sides, "GETRANGE", "{h}all", 16, -1)
        assert same(sides, "PFCOUNT", "{h}all") == pytest.approx(len(seen), rel=0.03, abs=1)
    assert same(sides, "STRLEN", "{h}all") == 12304


def test_each_side_reads_merges_and_extends_the_others(sides):
    sizes = {"{h}tiny": 3, "{h}sparse": 900, "{h}other": 1200, "{h}dense": 30_000}
    for number, (key, size) in enumerate(sizes.items()):
        maker, taker = sides if number % 2 else reversed(sides)
        maker.pfadd(key, *(f"{key} {i}" for i in range(size)))
        maker.pfcount(key)
        taker.set(key, maker.get(key))
        same(sides, "PFCOUNT", key)
        same(sides, "PFADD", key, *range(50))
        same(sides, "PFCOUNT", key)
    for first in [*sizes, "{h}absent"]:
        for second in sizes:
            same(sides, "PFCOUNT", first, second)
            same(sides, "DEL", "{h}merged")
            for _ in range(2):
                same(sides, "PFMERGE", "{h}merged", first, second)
            count = same(sides, "PFCOUNT", "{h}merged")
            sides[1].set("{h}copy", sides[0].get("{h}merged"))
            assert sides[1].pfcount("{h}copy") == count
    same(sides, "EXPIRE", "{h}tiny", 1000)
    same(sides, "PFMERGE", "{h}tiny", "{h}dense")
    assert sides[0].ttl("{h}tiny") > 0


def test_other_values_get_the_same_errors(sides):
    header = b"HYLL\1" + bytes(10) + b"\x80"
    for value in [
        b"",
        b"text",
        b"HYLL" + bytes(100),
        b"HYLL\2" + bytes(20),
        header,
        header + b"\x7f\xff\x80",
    ]:
        same(sides, "SET", "{h}bad", value)
        for command in (["PFCOUNT", "{h}bad"], ["PFCOUNT", "{h}a", "{h}bad"], ["PFMERGE", "{h}a", "{h}bad"]):
            assert isinstance(same(sides, *command), str)
    same(sides, "RPUSH", "list", 1)
    assert "WRONGTYPE" in same(sides, "PFADD", "list", 1)
