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
# What only Valkey 9 has, or has corrected. These are not sent when the reference is another server.
VALKEY_9_ONLY = re.compile(r"ifeq|noscores|novalues|bypolygon|withscore$|^xread .* \+ |^h\w+ .*fields")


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
    """Without what may differ: the order of a table, the moment of asking and the wording of some errors."""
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
    requests = [words for words in requests if valkey_9 or not VALKEY_9_ONLY.search(" ".join(words))]
    for server in servers:
        server.pipeline([["reset"], ["flushall"], ["hello", 2 + seed % 2]])
    for index, words in enumerate(requests):
        for server in servers:
            server.send(words)
        answers = [server.read_typed() for server in servers]
        ours, theirs = ((kind, comparable(words, reply)) for kind, reply in answers)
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
