"""A gateway says which requests were slow, and whether they waited for a node's reply or for a shard."""

import time

from harness import wait_until


def test_the_slow_log_tells_a_slow_node_from_a_missing_one(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(slow_time=0.3, hold_time=60, doubt_time=60), cluster.primary()

    def entries(command):
        lines = [line for line in gateway.http("/slow").splitlines() if f"command={command} " in line]
        return [dict(field.split("=") for field in line.split()) for line in lines]

    with gateway.connect() as client:
        assert client.pipeline([("SET", "secret", 1), ("BLPOP", "q", 0.4)]) == ["OK", None]
        for command, harm, mend in ("INCR", node.pause, node.resume), ("DECR", node.terminate, node.start):
            harm()
            read = gateway.metric("commands_total")
            client.send((command, "secret"))
            wait_until(lambda: gateway.metric("commands_total") > read, "the request")  # noqa: B023
            for _ in range(5):  # A gateway's clock leaves out its own stalls, so it must run meanwhile.
                time.sleep(0.1)
                assert gateway.http("/live").endswith("live\n")
            mend()
            assert client.read() in (1, 2)
        (paused,), (missing,) = entries("incr"), entries("decr")
        assert paused["client"] == str(client.call("CLIENT", "ID")) and paused["outcome"] == "ok"
    assert float(paused["node-ms"]) > 300 and float(missing["waiting-ms"]) > 300
    assert not entries("blpop") and "secret" not in gateway.http("/slow")
    wait_until(lambda: "The slowest: client=" in gateway.log(), "a line in the log")


def test_the_slow_log_counts_the_gateways_own_stall(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(slow_time=1, hold_time=60), cluster.primary()
    with gateway.connect() as client:
        assert client.call("SET", "fare", 1) == "OK"
        node.pause()
        read = gateway.metric("commands_total")
        client.send(("GET", "fare"))
        wait_until(lambda: gateway.metric("commands_total") > read, "the request")
        gateway.pause()
        time.sleep(1.1)
        node.resume()
        gateway.resume()
        assert client.read() == "1" and "command=get " in gateway.http("/slow")
