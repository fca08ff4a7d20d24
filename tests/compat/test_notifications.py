"""Sends the same random requests to Quorate and to a real server, and compares the keyspace events of each."""

import random
import re
from collections import Counter

import core_requests
from harness import Connection
from reference import reference_server
from test_differential import FIRST_SEED, GENERATORS, LAST_SEED, for_older_server

# Servers differ over the events for a deadline that is already past.
DUE_AT_ONCE = re.compile(r"^(?=.*(expire|ex\b|px\b|xat\b)).* (-\d+|\d{1,3}|[46]000000000)\b(?<!fields \d)")
# These send nothing if they keep every element, or set the deadline that was there.
NO_CHANGE = {("ltrim", "ltrim"), ("getex", "expire"), ("hgetex", "hexpire")}

OPTIONS = "incr keepttl persist ex px nx left right min max count fields".split()
NAMES = {*core_requests.VALUES, *"abcdefgh"}
AWKWARD = [
    request.split()
    for request in """
        flushall
        zadd {t}z 1 incr 2 b
        zadd {t}z ch incr 1 incr
        setex {t}k 100000 keepttl
        set {t}k keepttl ex 100000
        set {t}k other keepttl
        set {t}k keepttl
        set {t}k new ifeq keepttl ex 100000
        set {t}k ex keepttl
        set {t}k 1 ifeq ex keepttl
        msetex 2 {t}k keepttl {t}j 1 ex 100000
        msetex 1 {t}k ex keepttl
        hsetex {t}h nx fnx ex 100000 fields 1 a b
        del {t}j
        rename {t}k {t}r
        renamenx {t}r {t}k
        rpush {t}l a b c d
        lmpop 1 {t}l left count 1
        lmpop 1 {t}l right
        lmove {t}l {t}m left right
        rpoplpush {t}l {t}m
        lmove {t}m {t}m left right
        sadd {t}s a
        smove {t}s {t}u a
        mset {t}k 1 {t}r 2 {t}k 3
    """.strip().splitlines()
]


def events_of(connection, listener, words):
    connection.pipeline([words, ["PUBLISH", "__key-end", ""]])
    events = []
    while (message := listener.read())[2] != "__key-end":
        events.append((message[2], message[3]))
    return events


def brief(events):
    return [
        f"{text} {channel.partition(':')[2]}" for channel, text in events if channel.startswith("__keyspace")
    ]


def with_options_as_names(words, rng):
    """Members and values that are spelled like options must not be taken for them."""
    return [rng.choice(OPTIONS) if rng.random() < 0.3 and word in NAMES else word for word in words]


def is_documented(words, ours, theirs, valkey_9):
    """The differences that docs/dev/serving-rules.md lists, and BITFIELD's padding of a string."""
    if [event for event in ours if event in theirs] != [event for event in theirs if event in ours]:
        return False
    ours, theirs = (Counter(events) for events in (ours, theirs))
    names = {text for channel, text in (ours - theirs) + (theirs - ours) if channel.startswith("__keyspace")}
    # Servers differ over whether a key that is replaced is new.
    replaced = names == {"new"} and ours < theirs and re.search("rename|copy|store", " ".join(words))
    # Redis 7.0 creates a consumer only once it has an entry for it.
    later = names == {"xgroup-createconsumer"} and not valkey_9
    return replaced or later or (words[0], *names) in NO_CHANGE | {("bitfield", "setbit")}


def requests_of(family, seed, valkey_9):
    generator = GENERATORS[family](family, random.Random(f"{family} {seed}"))
    requests = [["flushall"], *(generator.request() for _ in range(120))]
    rng = random.Random(seed)
    requests = [with_options_as_names(words, rng) for words in requests] + AWKWARD * (seed == FIRST_SEED)
    return [
        words
        for words in (requests if valkey_9 else for_older_server(requests))
        if not DUE_AT_ONCE.search(" ".join(words))
    ]


def test_events_match_a_real_server(make_cluster, ports, folder, monkeypatch):
    monkeypatch.setattr(core_requests, "TIMES", ["5000000000000"])
    node = make_cluster(shards=1, replicas=0, ack_after="memory").primary()
    differences, seen = [], set()
    with reference_server(ports.take(), folder) as port:
        sides = [(Connection("127.0.0.1", at), Connection("127.0.0.1", at)) for at in (node.port, port)]
        valkey_9 = bool(re.search(r"valkey_version:(9|\d\d)", sides[1][0].call("INFO", "server")))
        for connection, listener in sides:
            connection.call("CONFIG", "SET", "notify-keyspace-events", "KEAn")
            listener.call("PSUBSCRIBE", "__key*")
        for family in GENERATORS.keys() - {"transaction"}:
            for seed in range(FIRST_SEED, LAST_SEED + 1):
                for words in requests_of(family, seed, valkey_9):
                    ours, theirs = (events_of(*side, words) for side in sides)
                    seen |= {channel for channel, _ in ours}
                    if ours != theirs and not is_documented(words, ours, theirs, valkey_9):
                        differences.append(f"{words!s:.150}: ours {brief(ours)}, theirs {brief(theirs)}")
    assert not differences, "\n".join(differences[:20])
    assert len(seen) > 45
