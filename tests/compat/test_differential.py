"""Sends the same seeded random requests to Quorate and to a real server, and compares every reply.

QUORATE_SEEDS=FIRST-LAST runs other seeds, and QUORATE_REFERENCE names the server.
"""

import os
import random
import re

import collection_requests
import core_requests
import pytest
from harness import Connection
from reference import reference_server

FIRST_SEED, LAST_SEED = map(int, os.environ.get("QUORATE_SEEDS", "1-6").split("-"))
REQUESTS_PER_SEED = 400
GENERATORS = dict.fromkeys(collection_requests.PATTERNS, collection_requests.CollectionRequests)
GENERATORS |= dict.fromkeys(core_requests.PATTERNS, core_requests.CoreRequests)
# What Valkey 9 has added or changed since Redis 7.0.
NEWER = re.compile(
    r"ifeq|noscores|novalues|bypolygon|^z(rev)?rank \S* \S* |^xread .* \+ "
    r"|^getex \S* \S* |^xinfo|^xgroup \w+consumer|^h\w*(ex|ttl|pers|getdel)"
)
NUMBER = re.compile(rb",?-?\d+(\.\d+)?(e.\d+)?")


class ExactConnection(Connection):
    """Hides less than the plain one: a map is a flat list, and odd scalars keep their type's byte."""

    def read_typed(self):
        return self._input.peek(1)[:1], self.read()

    def read(self):
        line = self._input.readline()
        kind, text = line[:1], line[1:-2]
        assert line, "the server closed the connection"
        if kind == b"$" and text != b"-1":
            return self._input.read(int(text) + 2)[:-2]
        if kind in b"*~%" and text != b"-1":
            return [self.read() for _ in range(int(text) * (2 if kind == b"%" else 1))]
        return int(text) if kind == b":" else line[:-2]


def comparable(words, reply):
    """Without what may differ: the order of a table and the moment of asking."""
    if isinstance(reply, list) and words[0] in ("hgetall", "hscan"):
        fields = reply[1] if words[0] == "hscan" else reply
        return sorted(fields if "novalues" in words else zip(fields[::2], fields[1::2], strict=True))
    if isinstance(reply, list) and words[0] in ("hkeys", "hvals", "keys"):
        return sorted(reply)
    if re.search("ttl|expiretime", words[0]):
        if isinstance(reply, list):
            return [comparable(words, item) for item in reply]
        return f"{reply:.2e}" if isinstance(reply, int) else reply
    return collection_requests.comparable(words, reply)


def loosely(reply, valkey_9):
    """Older servers word some errors otherwise, and print 17 digits of every score."""
    if isinstance(reply, list):
        return [loosely(item, valkey_9) for item in reply]
    if isinstance(reply, bytes) and re.match(rb"-[A-Z]+ ", reply):
        return re.sub(rb"script: \w{40}, ", b"script: ", reply) if valkey_9 else reply.split()[0]
    if isinstance(reply, bytes) and not valkey_9 and NUMBER.fullmatch(reply):
        return b"%.15g" % float(reply.lstrip(b","))
    return reply


def for_older_server(requests):
    """Leaves out what is newer, and MULTI and WATCH inside a transaction, which Valkey 9 aborts for."""
    in_multi = False
    for words in requests:
        if not NEWER.search(" ".join(words)) and not (in_multi and words[0] in ("multi", "watch")):
            in_multi = words[0] == "multi" or (in_multi and words[0] not in ("exec", "discard"))
            yield words


@pytest.fixture
def servers(make_cluster, ports, folder):
    cluster, port = make_cluster(shards=1), ports.take()
    primary = cluster.primary()
    with (
        reference_server(port, folder),
        ExactConnection(primary.host, primary.port) as ours,
        ExactConnection("127.0.0.1", port) as theirs,
    ):
        yield ours, theirs
    cluster.wait_identical()


def first_difference(servers, family, seed, valkey_9):
    generator = GENERATORS[family](family, random.Random(f"{family} {seed}"))
    requests = [generator.request() for _ in range(REQUESTS_PER_SEED)]
    requests = requests if valkey_9 else for_older_server(requests)
    for server in servers:
        server.pipeline([["reset"], ["flushall"], ["hello", 2 + seed % 2]])
    for index, words in enumerate(requests):
        for server in servers:
            server.send(words)
        answers = [server.read_typed() for server in servers]
        if words[0] == "xinfo":
            answers[1] = (answers[1][0], collection_requests.without_negative_lag(answers[1][1]))
        ours, theirs = ((kind, comparable(words, loosely(reply, valkey_9))) for kind, reply in answers)
        if ours != theirs:
            place = f"{family}, seed {seed}, request {index}: {words!s:.500}"
            return f"{place}\n  ours:   {ours!s:.500}\n  theirs: {theirs!s:.500}"
    return None


def test_replies_match_a_real_server(servers):
    valkey_9 = bool(re.search(rb"valkey_version:(9|\d\d)", servers[1].call("info", "server")))
    differences = [
        difference
        for family in GENERATORS
        for seed in range(FIRST_SEED, LAST_SEED + 1)
        if (difference := first_difference(servers, family, seed, valkey_9))
    ]
    assert not differences, "\n".join(differences)


def test_a_groups_count_of_entries_read_matches_a_real_server(servers):
    """Random requests leave it at 0, because servers differ once it passes the entries added."""
    requests = [["xadd", "s", f"{number}-0", "f", "v"] for number in range(1, 9)]
    for read in range(9):
        for place in ("$", "2-0", "5-0"):
            requests += [
                ["xgroup", "create", "s", "g", place, "entriesread", read],
                ["xinfo", "groups", "s"],
                ["xgroup", "setid", "s", "g", "1-0", "entriesread", min(read, 6)],
                ["xreadgroup", "group", "g", "c", "count", 2, "streams", "s", ">"],
                ["xinfo", "groups", "s"],
                ["xgroup", "destroy", "s", "g"],
            ]
    ours, theirs = (server.pipeline(requests) for server in servers)
    assert ours == theirs
