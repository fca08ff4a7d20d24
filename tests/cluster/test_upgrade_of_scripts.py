"""An application's scripts go on working while the nodes are upgraded, and then its gateway."""

from harness import wait_until
from test_script_flushes import calls, sha_of
from test_upgrade import NEW, install, levels
from test_upgrade_of_a_pair import old_nodes


def test_scripts_outlast_an_upgrade_and_flushed_ones_stay_away(make_cluster):
    cluster = old_nodes(make_cluster, shards=3)
    (present,) = levels(cluster)
    old = cluster.add_gateway(hold_time=60)
    with old.connect(90) as client:
        for number, node in enumerate(cluster.nodes):
            assert client.call("EVAL", f"return {number}", 1, "a") == number
            install(cluster, node, NEW)
            assert calls(client, f"return {number}") == {str(number)}
        wait_until(lambda: min(levels(cluster)) > present, "the level to rise")
        assert client.call("EVAL", "return 7", 1, "a") == 7

        cluster.program = NEW
        old.start_successor(cluster)
        wait_until(lambda: not old.running, "the old gateway to exit")
        assert client.call("EVALSHA", sha_of("return 7"), 1, "a") == 7
        assert calls(client, "return 7") <= {"7", "NOSCRIPT"}  # A gateway of 0.3.1 passes on no mark.
        assert client.call("EVAL", "return 7", 1, "a") == 7 and calls(client, "return 7") == {"7"}
        for node in cluster.nodes:
            assert node.call("SCRIPT", "FLUSH") == "OK"
        assert calls(client, "return 7") == {"NOSCRIPT"}


def test_a_script_that_was_flushed_before_an_upgrade_stays_away(make_cluster):
    cluster = old_nodes(make_cluster, shards=2)
    (present,) = levels(cluster)
    old = cluster.add_gateway()
    cluster.program = NEW
    gateways = old, cluster.add_gateway()
    for gateway in gateways:
        assert gateway.call("EVAL", "return 1", 1, "a") == 1
    for node in cluster.nodes:
        assert node.call("SCRIPT", "FLUSH") == "OK"
    for node in cluster.nodes:
        install(cluster, node, NEW)
    wait_until(lambda: min(levels(cluster)) > present, "the level to rise")
    with old.connect(90) as passed_on, gateways[1].connect(90) as early:
        assert passed_on.call("PING") == "PONG"
        old.start_successor(cluster)
        wait_until(lambda: not old.running, "the old gateway to exit")
        wait_until(
            lambda: early.call("EVAL", "return 2", 1, "a") and calls(early, "return 2") == {"2"},
            "the gateway to bring scripts",
        )
        assert [calls(client, "return 1") for client in (passed_on, early)] == [{"NOSCRIPT"}] * 2


def test_a_gateway_that_is_upgraded_first_runs_no_transaction_in_part(make_cluster):
    cluster = old_nodes(make_cluster, shards=2)
    cluster.program = NEW
    key = cluster.key(1)
    with cluster.add_gateway().connect() as client:
        sha = client.call("SCRIPT", "LOAD", "return 7")
        transaction = [("MULTI",), ("INCR", key), ("EVALSHA", sha, 1, key), ("EXEC",)]
        assert client.pipeline(transaction)[-1] == [1, 7] and client.call("SCRIPT", "FLUSH") == "OK"
        assert client.pipeline(transaction)[-1].code == "EXECABORT" and client.call("GET", key) == "1"
