"""An application's scripts go on working while the nodes are upgraded, and then its gateway."""

from harness import wait_until
from test_script_flushes import calls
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
        assert calls(client, "return 7") == {"7"}
        for node in cluster.nodes:
            assert node.call("SCRIPT", "FLUSH") == "OK"
        assert calls(client, "return 7") == {"NOSCRIPT"}


def test_a_gateway_that_is_upgraded_first_runs_no_transaction_in_part(make_cluster):
    cluster = old_nodes(make_cluster, shards=2)
    cluster.program = NEW
    key = cluster.key(1)
    with cluster.add_gateway().connect() as client:
        sha = client.call("SCRIPT", "LOAD", "return 7")
        transaction = [("MULTI",), ("INCR", key), ("EVALSHA", sha, 1, key), ("EXEC",)]
        assert client.pipeline(transaction)[-1] == [1, 7] and client.call("SCRIPT", "FLUSH") == "OK"
        assert client.pipeline(transaction)[-1].code == "EXECABORT" and client.call("GET", key) == "1"
