"""A transaction that is refused for one command holds back what follows any of its commands."""

import pytest
from test_refusals import codes_of_pipeline, fill

MULTI, EXEC, PUBLISH = ("MULTI",), ("EXEC",), ("PUBLISH", "fares", "new")


def test_neither_a_message_nor_a_write_overtakes_a_refused_transaction(make_cluster):
    node = make_cluster(shards=1, replicas=0, maxmemory="8mb").primary()
    fill(node)
    write, flush, delete = ("SET", "fare", 1), ("FLUSHALL",), ("DEL", "other")
    for requests in (
        [MULTI, write, EXEC, PUBLISH],
        [write, MULTI, flush, PUBLISH, EXEC, delete],
        [write, MULTI, PUBLISH, flush, EXEC, delete],
    ):
        with node.connect() as client:
            assert codes_of_pipeline(node, client, requests)[-2:] == ["EXECABORT", "TRYAGAIN"], requests


@pytest.mark.parametrize("refusal", ["MOVED", "OOM"])
def test_a_script_announces_no_refused_write(make_cluster, refusal):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="8mb")
    home = cluster.shard_of("k")
    node, other = cluster.primary(home), cluster.key(home)
    write = ("SET", "k" if refusal == "OOM" else cluster.key(1 - home), 1)
    body = "redis.call('DEL', KEYS[1]) return redis.pcall('PUB' .. 'LISH', 'fares', 'new')"
    script = ("EVAL", body, 1, other)
    assert node.call("SET", other, "kept") == "OK"
    if refusal == "OOM":
        fill(node)
    with node.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "fares")
        for requests in [script], [MULTI, script, EXEC], [("EVAL", f"return redis.call{PUBLISH}", 0)]:
            with node.connect() as client:
                codes = codes_of_pipeline(node, client, [write, *requests, ("DEL", other)])
                # A script with no key shares any earlier refusal for memory, whether or not it publishes.
                error = "OOM" if refusal == "OOM" and script not in requests else "TRYAGAIN"
                assert [codes[0], *codes[-2:]] == [refusal, error, error], requests
                assert client.call("GET", other) == "kept"
        with node.connect() as client:
            assert codes_of_pipeline(node, client, [write, ("EVAL", "return 7", 1, other)]) == [refusal, 7]
            assert client.call("EVAL", body.replace("new", "end"), 1, other) == 1
        assert subscriber.read()[-1] == "end"
