"""A transaction that is refused for one command holds back what follows any of its commands."""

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
