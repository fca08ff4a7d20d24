"""quorate recover beside nodes that are only silent."""

import re
import subprocess

import pytest
from harness import wait_until
from harness.network import add_rules, cut, in_group, private_network
from test_clocks import Clocks
from test_sealed_folders import cut_power, wait_for_beats


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def cluster_that_can_be_cut(make_cluster, shards, spares):
    cluster = make_cluster(shards=shards, spares=spares, start=False)
    for node in cluster.nodes:
        node.wrapper = in_group(node.port)
    cluster.start()
    cluster.create(shards, 2)
    return cluster


def refusal(cluster, node, *options):
    """Returns the words of the refusal, and the option that they end with."""

    def attempt():
        done = cluster.run("recover", node.address, "--yes", *options, check=False)
        assert "recovered." not in done.stdout and "has a primary again" not in done.stdout
        return "second side" in done.stderr and done

    done = wait_until(attempt, "a refusal")
    assert done.returncode == 1
    return done.stderr, done.stderr.partition("again with ")[2].split()


def test_a_cut_off_rack_is_not_recovered_until_the_other_hosts_are_named(make_cluster):
    cluster = cluster_that_can_be_cut(make_cluster, shards=1, spares=1)
    assert cluster.call("SET", "trip", "before") == "OK"
    small = cluster.rack("rack-1")
    large = [node for node in cluster.nodes if node not in small]
    cut(small, large)
    said, advice = refusal(cluster, small[0])
    assert advice == ["--gone", "rack-2,rack-3"] and all(node.address in said for node in large)
    said, advice = refusal(cluster, small[0], "--gone", "Rack 2,rack-33")
    assert advice == ["--gone", "rack-2,rack-3"] and "'rack-33'" in said and "on rack-2" not in said

    token = small[0].admin("RECOVER")["token"]
    assert "second side" in small[0].call("QUORATE", "RECOVER", f'{{"confirm": "{token}"}}')
    cluster.kill(large)
    cluster.run("recover", small[0].address, "--yes", *advice)
    assert cluster.call("GET", "trip") == "before"


def test_a_cut_off_shard_is_not_recovered_until_its_nodes_are_named(make_cluster):
    cluster = cluster_that_can_be_cut(make_cluster, shards=3, spares=3)
    key, away, asked = cluster.key(0), cluster.copies(0), cluster.primary(1)
    cut(away, [node for node in cluster.nodes if node not in away])
    _, advice = refusal(cluster, asked, "--shard", 0)
    assert set(advice[1].split(",")) == {node.address for node in away}  # Other nodes answer on their hosts.
    assert away[0].call("SET", key, "away") == "OK"
    cluster.kill(away)
    command = "recover", asked.address, "--yes", "--shard", 0, *advice
    wait_until(lambda: "has a primary again" in cluster.run(*command, check=False).stdout)
    assert cluster.call("SET", key, "new") == "OK"


def test_a_barred_node_stays_barred_until_an_operator_goes_back_to_it(make_cluster):
    cluster = cluster_that_can_be_cut(make_cluster, shards=1, spares=0)
    *others, survivor = cluster.copies()
    assert cluster.call("SET", "trip", "before") == "OK"
    cut([survivor], others)
    command = "recover", survivor.address, "--yes", *cluster.gone(others)
    wait_until(lambda: "The roll is recovered" in cluster.run(*command, check=False).stdout)
    assert wait_until(lambda: others[0].call("SET", "trip", "left out") == "OK")
    subprocess.run(["nft", "flush ruleset"], check=True)
    wait_until(lambda: all("without this node" in str(node.call("GET", "trip")) for node in others))
    survivor.kill()
    cluster.stop(others)
    cluster.start(others)
    assert all("without this node" in str(node.call("GET", "trip")) for node in others)

    _, advice = refusal(cluster, others[0])
    said = cluster.run("recover", others[0].address, "--yes", *advice).stdout
    assert "goes back" in said and "At risk" not in said
    assert cluster.call("GET", "trip") == "left out"
    assert cluster.call("SET", "trip", "later") == "OK"


def test_a_recovery_goes_on_until_the_target_of_a_move_is_settled(make_cluster):
    cluster = make_cluster(shards=5, replicas=0, spares=1, ack_after="memory")
    (target,) = set(cluster.nodes) - {cluster.primary(shard) for shard in range(5)}
    add_rules("output", f"tcp dport {target.port + 10000} drop")
    cluster.primary(0).admin("RESHARD", shards=6, confirm=True)
    shard = int(wait_until(lambda: re.search(r"are staged, from shard (\d)", target.log()), "a move")[1])
    source, asked = cluster.primary(shard), cluster.primary((shard + 1) % 5)
    cluster.kill([source, target])
    source.drop_shared_memory()
    target.wipe()
    target.seeds = [asked.address]
    cluster.start([source, target])

    def awaited():
        return [dead["awaits"] for dead in (asked.admin("RECOVER") or {}).get("shards", [])]

    wait_until(lambda: awaited() == [None, shard], "two dead shards")
    subprocess.run(["nft", "flush ruleset"], check=True)
    said = cluster.run("recover", asked.address, "--yes", *cluster.gone()).stdout
    assert said.endswith("Shard 5 is still down.\nThe shards that waited need no recovery now.\n")
    wait_until(lambda: all(each["state"] != "down" for each in cluster.status()["shards"]), "every shard")


def test_a_later_recovery_passes_the_epochs_of_a_side_that_was_recovered_twice_and_rebooted(make_cluster):
    cluster = make_cluster(shards=1)
    first, second, _ = cluster.copies()
    cluster.kill()

    def serve_alone(node):
        node.start()

        def epoch():
            report = node.admin("RECOVER") or {}
            if report.get("roll_lost") or report.get("shards"):
                gone = cluster.gone() if report.get("must_be_gone") else []
                cluster.run("recover", node.address, "--yes", "--timeout", 5, *gone, check=False)
            return isinstance(reply := node.call("FENCE", "k"), list) and reply[1]

        found = wait_until(epoch, "the node to serve")
        node.kill()
        return found

    issued = [serve_alone(first)]
    for votes in first.dir.glob("votes.*"):  # So that the roll is lost again.
        votes.unlink()
    issued.append(serve_alone(first))
    first.wait_logged("(?s)replaced the lost roll.*replaced the lost roll")
    assert first.log().count("replaced the lost roll") == 2
    first.drop_shared_memory()
    issued += [serve_alone(first), serve_alone(second)]
    assert issued == sorted(set(issued)) and issued[-1] < 2**53


def test_a_second_recovery_passes_the_epochs_of_a_restart_with_fast_clocks(make_cluster, folder):
    cluster = make_cluster(shards=1, spares=1, racks=4, restart_wait="1s", restart_without_silent="yes")
    clocks = Clocks(cluster, folder)

    def recover_at(node):
        def epoch():
            cluster.run(
                "recover", node.address, "--yes", "--all", "--timeout", 5, *cluster.gone(), check=False
            )
            return isinstance(reply := node.call("FENCE", "k"), list) and reply[1]

        return wait_until(epoch, "the node to serve")

    kept = cluster.primary()
    lost = [node for node in cluster.nodes if node is not kept]
    cluster.kill(lost)
    recover_at(kept)
    for node in lost:
        node.wipe()
    cluster.start(lost)
    cluster.wait_healthy()
    copies = cluster.copies()
    (spare,) = (node for node in cluster.nodes if node not in copies)
    wait_for_beats(cluster)
    cut_power(cluster)
    for ahead in (2 * 86400, 0):
        for node in copies:
            clocks.set(node.rack, ahead)
        cluster.start(copies)
        assert cluster.call("SET", "k", 1) == "OK"
        _, issued = cluster.call("FENCE", "k")
        cluster.kill(copies)
    spare.start()
    assert recover_at(spare) > issued
