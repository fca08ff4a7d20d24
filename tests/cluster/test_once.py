"""A write that is sent again under ONCE takes effect once, whatever happened to its first reply."""

import contextlib
import select
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import Connection, wait_until
from pairs import attach
from test_refusals import fill, send_whole
from test_revocation import tag
from test_upgrade import NEW, install
from test_upgrade_of_a_pair import old_nodes

FARE_HOLD = Path(__file__).parents[2] / "examples" / "fare_hold.py"


def test_a_retry_after_a_lost_reply_and_a_failover_gets_the_first_reply(make_cluster):
    cluster = make_cluster(shards=1)
    charge = ("ONCE", "{rider}:token", 600_000, "INCRBY", "{rider}:charged", 250)
    old = cluster.primary()
    with old.connect() as lost:
        lost.send(charge)
        wait_until(lambda: cluster.call("GET", "{rider}:charged") == "250", "the charge to commit")
        old.kill()

    assert cluster.call(*charge) == 250
    assert cluster.call(*charge[:-1], 300).code == "ERR"
    old.start()
    cluster.wait_healthy()
    cluster.kill()
    cluster.start()
    cluster.wait_healthy()  # Until the shard serves, a repeat is rightly in doubt.
    assert cluster.call(*charge) == 250
    assert cluster.call("GET", "{rider}:charged") == "250"


def test_the_fare_hold_example_charges_once_through_a_crash_and_a_pause(make_cluster):
    cluster = make_cluster(shards=1)
    command = [sys.executable, FARE_HOLD, cluster.address, "--holds", "100000000", "--rider", "r"]

    def wait_for_more_holds():
        before = cluster.call("HLEN", "{rider:r}:holds")
        wait_until(
            lambda: client.poll() or cluster.call("HLEN", "{rider:r}:holds") > before + 20, "more holds"
        )

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            for fault, repair in (("kill", "start"), ("pause", "resume")):
                wait_for_more_holds()
                old = cluster.primary()
                getattr(old, fault)()
                cluster.wait_for_heir(0, old)
                wait_for_more_holds()
                getattr(old, repair)()
                cluster.wait_healthy()
            client.send_signal(signal.SIGINT)
            said = client.communicate(timeout=90)[0]
        finally:
            client.kill()
    holds = cluster.call("HLEN", "{rider:r}:holds")
    assert said == f"{holds} holds, each charged once.\n"
    assert int(cluster.call("GET", "{rider:r}:balance")) == 250 * (100_000_000 - holds)


ANNOUNCE = "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'charges', n) return n"


def ways_to_charge(name):
    """Each way's requests, and the last reply of their first run."""

    def once(slot, way, *command):
        return "ONCE", f"{{{slot}}}token:{name}:{way}", 600_000, *command, f"{{{slot}}}{name}:{way}"

    return {
        "alone": ([once("a", 1, "INCR")], 1),
        "queued": ([("MULTI",), once("a", 2, "INCR"), ("EXEC",)], [1]),
        "beside a write": ([("MULTI",), ("SET", "{a}x", 1), once("a", 3, "INCR"), ("EXEC",)], ["OK", 1]),
        "publishing": ([once("b", 4, "EVAL", ANNOUNCE, 1)], 1),
    }


@pytest.mark.parametrize("direct", [True, False])
def test_a_full_shard_never_says_that_a_repeat_did_not_run(make_cluster, direct):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="8mb")
    server = cluster.primary() if direct else cluster.add_gateway()

    def last_reply(requests):
        with server.connect() as client:
            send_whole(server, client, requests)
            reply = [client.read() for _ in requests][-1]
        return getattr(reply, "code", reply)

    for requests, first in ways_to_charge("old").values():
        assert last_reply(requests) == first
    fill(cluster.primary())
    for before in [], [("SET", "{a}other", 1)]:
        for way, (requests, first) in ways_to_charge("old").items():
            in_doubt = way == "beside a write" or (way == "queued" and direct and before)
            assert last_reply(before + requests) == ("INDOUBT" if in_doubt else first), (before, way)
        for way, (requests, _) in ways_to_charge("new").items():
            assert last_reply(before + requests) in ("OOM", "EXECABORT", "TRYAGAIN"), (before, way)
    # Neither a first attempt nor what follows a refused repeat overtakes.
    assert last_reply([("SET", "{a}x", 2), ("ONCE", "{a}token", 600_000, "DEL", "{a}x")]) == "OOM"
    assert last_reply([*ways_to_charge("old")["beside a write"][0], ("DEL", "{a}x")]) == "OOM"
    assert server.call("GET", "{a}x") == "1"
    multi, repeat, run = ways_to_charge("old")["queued"][0]
    assert last_reply([("SET", "{b}x", 1), multi, repeat, ("PUBLISH", "charges", 1), run]) == "INDOUBT"
    assert last_reply([("SET", "{a}x", 2), multi, repeat, ("GET", "{a}x"), run]) == "INDOUBT"


def test_a_repeat_is_in_doubt_while_nobody_can_look_for_its_token(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    gateway = cluster.add_gateway(hold_time=0.5, doubt_time=0.5)
    owner = cluster.primary(cluster.shard_of("a"))
    other = next(node for node in cluster.nodes if node is not owner)
    charge = ("ONCE", "{a}token", 600_000, "INCR", "a")
    assert cluster.call(*charge) == 1
    owner.kill()
    for server in other, gateway:
        with server.connect() as client:
            wait_until(lambda: client.call("INCR", "a").code == "TRYAGAIN", "the shard to be down")
            assert client.call(*charge).code == "INDOUBT"
            for watch in [], [("WATCH", "a")]:
                assert client.pipeline([*watch, ("MULTI",), charge, ("EXEC",)])[-1].code == "INDOUBT"


def test_a_refusal_that_another_client_got_does_not_answer_a_repeat(make_cluster):
    cluster = make_cluster(shards=3)
    gateway, shard = cluster.add_gateway(hold_time=0.5, doubt_time=0.5), cluster.shard_of("a")
    (requests, first), (fresh, _) = (ways_to_charge(name)["beside a write"] for name in ("old", "new"))
    with gateway.connect() as client:
        assert client.pipeline(requests)[-1] == first
    for node in [*(cluster.replicas(n)[0] for n in range(3) if n != shard), *cluster.replicas(shard)]:
        node.kill()  # The other shards first, so that they have no replica to lend.
        wait_until(lambda node=node: node not in [each for n in range(3) for each in cluster.copies(n)])
    for attempt, code in (fresh, "NOREPLICAS"), (requests, "INDOUBT"):
        with gateway.connect() as other, gateway.connect() as client:
            wait_until(lambda: "NOREPLICAS" in str(other.call("SET", "{a}other", 1)), "writes to be refused")
            # The gateway has now seen the refusal for over its hold-time.
            assert other.call("SET", "{a}other", 1).code == "NOREPLICAS"
            assert client.pipeline(attempt)[-1].code == code


def test_a_gateways_repeat_in_a_transaction_is_in_doubt_at_a_full_node(make_cluster):
    node = make_cluster(shards=1, replicas=0, maxmemory="8mb").primary()
    (*queued, run), first = ways_to_charge("old")["beside a write"]
    with node.connect() as client:
        assert client.pipeline([*queued, run])[-1] == first
    fill(node)
    with node.connect() as link:
        assert "upgrade the gateway" in str(link.call("GATEWAY", "HELLO", "test", "LEVEL", 3))
        link.call("GATEWAY", "HELLO", "test", "LEVEL", 4)
        assert link.pipeline([*queued, ("TAGGED", tag(1, "a"), *run)])[-1][0].code == "INDOUBT"


def spoiled(charge):
    """Transactions that hold the charge and cannot run, with the reply that a first attempt gets."""
    for beside, code in (("SET", "{a}x"), "EXECABORT"), (("SET", "{b}x", 1), "CROSSSLOT"):
        yield [("MULTI",), charge, beside, ("EXEC",)], code
        yield [("MULTI",), beside, charge, ("EXEC",)], code
    yield [("MULTI",), charge, ("EXEC", "now")], "EXECABORT"
    yield [("WATCH", "{a}w"), ("INCR", "{a}w"), ("MULTI",), charge, ("EXEC",)], None


@pytest.mark.parametrize("direct", [True, False])
def test_a_transaction_that_cannot_run_is_in_doubt_if_it_holds_a_repeat(make_cluster, direct):
    cluster = make_cluster(shards=1, replicas=0)
    server = cluster.primary() if direct else cluster.add_gateway()
    charge = ("ONCE", "{a}token", 600_000, "INCR", "{a}n")
    with server.connect() as client:
        for requests, code in spoiled(charge):
            reply = client.pipeline(requests)[-1]
            # A gateway sends no transaction that is at fault, so nobody looks for its token.
            assert getattr(reply, "code", reply) == (code if direct or not code else "INDOUBT"), requests
        assert client.call(*charge) == 1
        for requests, _ in spoiled(charge):
            assert client.pipeline(requests)[-1].startswith("INDOUBT It may have run before"), requests
        assert client.call("ONCE", "{a}token", 0, "INCR", "{a}n") == 1
        assert client.call("ONCE", "{a}token", 600_000, "INCR", "{b}n").code == "CROSSSLOT"


def test_a_refusal_shows_nothing_of_a_token_to_a_client_without_the_right(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    assert node.call("ONCE", "{a}used", 600_000, "INCR", "{a}n") == 1
    assert node.call("ACL", "SETUSER", "other", "on", ">secret", "~{b}*", "+@all") == "OK"
    assert node.call("ACL", "SETUSER", "default", "resetpass", ">secret") == "OK"
    for token in "{a}used", "{a}unused":
        charge = ("ONCE", token, 600_000, "INCR", "{a}n")
        with node.connect() as client:
            assert client.call(*charge).startswith(
                "INDOUBT It may have run before under ONCE. This attempt got: NOAUTH"
            )
            assert client.call("AUTH", "other", "secret") == "OK"
            _, denial, end = client.pipeline([("MULTI",), charge, ("EXEC",)])
            assert (client.call(*charge).code, denial.code, end.code) == ("NOPERM", "NOPERM", "INDOUBT")


def test_a_redirected_transaction_ends_as_cluster_clients_expect(make_cluster):
    cluster = make_cluster(shards=1)
    charge = ("ONCE", "{a}token", 600_000, "INCR", "{a}n")
    assert cluster.call(*charge) == 1
    with cluster.replicas()[0].connect() as client:
        replies = client.pipeline([charge, ("MULTI",), charge, ("EXEC",)])
    assert [getattr(reply, "code", reply) for reply in replies] == ["MOVED", "OK", "MOVED", "EXECABORT"]


@pytest.mark.parametrize("direct", [True, False])
def test_a_standby_that_lacks_the_token_leaves_a_repeat_in_doubt(make_cluster, direct):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    charge = ("ONCE", "{a}token", 600_000, "INCR", "{a}n")
    standby.kill()
    assert source.call(*charge) == 1
    source.kill()
    standby.start()
    server = standby.primary() if direct else standby.add_gateway()
    with server.connect() as client:
        wait_until(lambda: "STANDBY" in client.call("SET", "a", 1), "the standby to serve")
        for mode in ("PING",), ("STALEREADS",):
            assert client.pipeline([mode, charge])[-1].startswith(
                "INDOUBT It may have run before under ONCE. This attempt got: STANDBY"
            )
            assert client.pipeline([("MULTI",), charge, ("EXEC",)])[-1].code == "INDOUBT"


def test_a_primary_that_may_have_been_replaced_does_not_vouch_for_a_token(make_cluster):
    cluster = make_cluster(shards=1)
    primary, replicas = cluster.primary(), cluster.replicas()
    requests = [("MULTI",), ("ONCE", "{a}token", 600_000, "INCR", "{a}n"), ("SET", "{a}x"), ("EXEC",)]
    with primary.connect() as client:
        assert client.pipeline(requests)[-1].code == "EXECABORT"
        assert client.pipeline(requests[:-1])[:2] == ["OK", "QUEUED"]
        for replica in replicas:
            replica.pause()
        client.send(requests[-1])
        assert client.read().code == "INDOUBT"


def test_a_repeat_whose_login_has_lapsed_is_in_doubt_at_a_gateway(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway()
    charge = ("ONCE", "{a}token", 600_000, "APPEND", "{a}s", "x" * 2_000_000)  # It needs a link of its own.
    assert node.call(*charge) == 2_000_000
    assert node.call("ACL", "SETUSER", "app", "on", ">old", "~*", "+@all") == "OK"
    with gateway.connect() as client:
        assert client.pipeline([("AUTH", "app", "old"), ("GET", "a")]) == ["OK", None]
        assert node.call("ACL", "SETUSER", "app", ">new", "<old") == "OK"
        reply = client.call(*charge)
    assert reply == 2_000_000 or reply.startswith("INDOUBT It may have run before")


@pytest.mark.parametrize("direct", [True, False])
def test_a_full_server_answers_no_repeat_that_it_has_not_read(make_cluster, direct):
    cluster = make_cluster(shards=1, replicas=0, maxclients=20)
    charge = ("ONCE", "{a}token", 600_000, "INCR", "{a}n")
    assert cluster.call(*charge) == 1
    server = cluster.primary() if direct else cluster.add_gateway(maxclients=20)
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(server.connect()) for _ in range(100)]
        assert select.select([crowd[-1].socket], [], [], 30)[0]  # Every trial has ended.
        replies = set()
        for client in crowd:
            try:
                replies.add(client.call(*charge))
            except ConnectionError:
                replies.add("closed")
        assert replies == {1, "closed"}
        reply = server.call(*charge)
        assert reply == 1 or reply.code == "INDOUBT"


@pytest.mark.parametrize("direct", [True, False])
def test_a_repeat_is_in_doubt_before_a_login(make_cluster, direct):
    cluster = make_cluster(shards=1, replicas=0)
    node, once = cluster.primary(), ("ONCE", "{a}token", 600_000, "RPUSH", "{a}list")
    transaction = [("MULTI",), (*once, 1), ("EXEC",)]
    login = ("AUTH", "a-long-enough-password")
    assert node.call("ACL", "SETUSER", "default", "resetpass", f">{login[1]}") == "OK"
    server = node if direct else cluster.add_gateway()

    def last_reply(*requests):
        with Connection(server.host, server.port) as client:
            return client.pipeline(requests)[-1]

    assert last_reply(login, *transaction) == [1]
    for requests, cause in [
        ([(*once, *range(12))], "unauthenticated multibulk length"),
        ([(*once, "x" * 17_000)], "unauthenticated bulk length"),
        ([(*once, *["x" * 16_000] * 5)], "too big request"),
        (transaction, "NOAUTH"),
        ([*transaction[:2], login, transaction[2]], "EXEC without MULTI"),
    ]:
        reply = last_reply(*requests)
        assert reply.code == "INDOUBT" and cause in reply
    assert last_reply(*transaction, ("MULTI",), ("INCR", "a"), ("EXEC",)).code == "NOAUTH"


def test_a_stored_refusal_of_a_repeat_stays_in_doubt_across_an_upgrade(make_cluster):
    cluster = old_nodes(make_cluster)
    node, charge = cluster.primary(), ("ONCE", "{a}token", 600_000, "INCR", "{a}n")
    assert node.call(*charge) == 1
    run = ("TAGGED", tag(1, "a"), "EXEC")

    def send(*queued):
        with node.connect() as link:
            link.call("GATEWAY", "HELLO", "test", "LEVEL", 4)
            return link.pipeline([("MULTI",), *queued, run])[-1]

    first = send(charge, ("SET", "{a}x"))
    assert first[0].code == "INDOUBT"
    install(cluster, node, NEW)
    assert send(charge) == first  # Without the malformed command, only the stored reply can be an error.
