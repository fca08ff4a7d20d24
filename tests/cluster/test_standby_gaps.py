"""A pair in which a shard is down, or in which some work was left half done."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from pairs import (
    JOIN,
    LEAD,
    STOP,
    UNCHECKED,
    attach,
    await_problem,
    confirm,
    force,
    leave_one_copy,
    stale,
    take_step,
)


def test_a_shard_with_no_primary_does_not_bar_the_forced_promotion_of_the_others(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=3, replicas=0)
    attach(standby, source)
    keys, down = [standby.key(shard) for shard in range(3)], standby.primary(2)
    for key in keys:
        confirm(source, "SET", key, 1)
    source.kill()
    down.kill()
    forced = standby.run("promote", standby.address, "--source-gone", "--yes", check=False)
    assert forced.returncode != 0 and "The other slots take writes" in forced.stderr
    assert [standby.call("INCR", key) for key in keys[:2]] == [2, 2]
    down.start()
    force(standby)
    assert [standby.call("INCR", key) for key in keys] == [3, 3, 2]


def test_a_source_takes_its_stopped_shards_back_while_another_is_down(make_cluster):
    source, standby = make_cluster(shards=3, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    keys, down = [source.key(shard) for shard in range(3)], source.primary(2)
    for shard in (0, 1):
        take_step(source, standby, STOP, shard)
    down.kill()
    assert "The other slots take writes" in source.run("promote", source.address, check=False).stderr
    for key in keys[:2]:
        confirm(source, "SET", key, 1)
    down.start()
    assert source.call("SET", keys[2], 1)
    standby.run("promote", standby.address)
    assert [standby.call("INCR", key) for key in keys] == [2, 2, 2]


def test_a_dead_shard_of_the_source_holds_up_the_copy_of_no_other(make_cluster, folder):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=3, replicas=0)
    attach(new, old)
    key = new.key(1)
    assert old.call("SET", "large", "x" * 10_000_000)
    old.kill()
    force(new)
    old.start()
    # A full standby copies nothing, so the shard dies before its slots are copied.
    assert old.primary().call("CONFIG", "SET", "maxmemory", "8mb") == "OK"
    command = [old.program, "standby", old.address, "--of", new.address, "--set-aside", folder / "aside"]
    with subprocess.Popen(command) as turning:
        old.primary().wait_logged("made this former source a standby")
        turning.kill()
    new.primary(0).kill()
    assert old.primary().call("CONFIG", "SET", "maxmemory", "64mb") == "OK"
    confirm(new, "SET", key, "1")
    assert stale(old.primary(), "GET", key) == "1"


def test_a_source_with_a_half_done_restore_can_be_turned_round(make_cluster, folder):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(new, old)
    confirm(old, "SET", "a", "1")
    new.kill()
    assert old.call("SET", "b", "stray")
    token = old.primary().call("QUORATE", "IMPORT", "OPEN")[0]
    assert old.primary().call("QUORATE", "IMPORT", "BEGIN", token, "8192-16383", "REPLACE") == "OK"
    old.kill()
    new.start()
    force(new)
    old.start()
    assert "slots 8192-16383 had not ended" in attach(old, new, "--set-aside", folder / "aside").stdout
    assert [stale(old.primary(), "GET", key) for key in "ab"] == ["1", None]
    new.run("restore", new.address, folder / "aside", "--match", "b", "--slots", "0-8191", "--yes")
    assert new.call("GET", "b") == "stray"


def test_a_late_yes_does_not_replace_a_newer_standby(make_cluster):
    source, first, late, latest = (make_cluster(shards=1, replicas=0) for _ in range(4))
    attach(first, source)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([late.program, "standby", late.address, "--of", source.address], **pipes) as tool:
        assert tool.stdout.read(1)
        attach(latest, source, "--yes")
        assert "paired meanwhile" in tool.communicate("yes\n", timeout=90)[0]
    confirm(source, "SET", "a", "1")
    assert stale(latest.primary(), "GET", "a") == "1"


def test_a_pairing_that_reached_one_shard_can_be_repeated(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0)
    take_step(source, standby, LEAD)
    attach(standby, source)
    # A restarted shard serves only once it has heard its standby's generation.
    source.primary(1).restart()
    assert source.call("SET", source.key(1), "1") == "OK"
    standby.run("promote", standby.address)


@pytest.mark.parametrize("joins", ["nobody", "a spare that held another shard"])
def test_no_copy_of_a_waiting_source_answers_or_ends_the_wait(make_cluster, joins):
    source, standby = make_cluster(shards=1 if joins == "nobody" else 3), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    if joins != "nobody":
        source.run("reshard", source.address, "--shards", 2, "--yes")
    key, copies = source.key(0), source.copies(0)
    standby.run("user", standby.address, "quorate-standby", "--delete")
    source.kill(copies)
    for node in copies:
        node.start()

    def waits():
        return any(str(node.call("GET", key)).startswith(UNCHECKED) for node in source.awake())

    wait_until(waits, "the shard to wait")
    if joins != "nobody":
        wait_until(lambda: len(source.copies(0)) == 3, "three copies")
        lost = source.replicas(0)[0]
        lost.kill()
        wait_until(lambda: len(now := source.copies(0)) == 3 and lost not in now, "a new copy", 90)
    for command in [("DBSIZE",), ("CLUSTER", "COUNTKEYSINSLOT", 0), ("CLUSTER", "GETKEYSINSLOT", 0, 1)]:
        assert str(source.replicas(0)[0].call(*command)).startswith(UNCHECKED)
    assert waits()


def test_a_force_that_is_declined_stops_no_shard(make_cluster):
    source, standby = make_cluster(shards=2), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    leave_one_copy(source)
    assert "--yes" in standby.run("promote", standby.address, "--source-gone", check=False).stderr
    assert source.call("INCR", source.key(1)) == 1


def test_a_standbys_gateway_answers_a_repeat_at_once(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    write = ("ONCE", "{a}token", 600_000, "INCR", "{a}")
    confirm(source, *write)
    with standby.add_gateway(doubt_time=60, hold_time=60).connect(timeout=20) as client:
        reply = client.call(*write)
    assert reply.code == standby.primary().call(*write).code and "not the source" in str(reply)


@pytest.mark.parametrize("kind", ["write", "once", "transaction"])
def test_a_promotion_does_not_split_a_pipeline_at_a_gateway(make_cluster, kind):
    east, west = make_cluster(shards=1), make_cluster(shards=1)
    attach(west, east)
    gateways = {side: side.add_gateway(hold_time=60) for side in (east, west)}
    for turn, side in enumerate([west, east, west]):
        key, batch, writes = f"log{turn}", [], []
        for n in range(100):
            write = ("RPUSH", key, n)
            if kind == "once":
                write = ("ONCE", f"{{{key}}}{n}", 600_000, *write)
            batch += [("MULTI",), write, ("EXEC",)] if kind == "transaction" else [write]
            writes.append(len(batch) - 1)
            # A WAIT keeps the next write at the gateway until this one has been answered.
            batch.append(("WAIT", 1, 100))
        with gateways[side].connect(60) as client, ThreadPoolExecutor() as pool:
            promotion, deadline = pool.submit(side.run, "promote", side.address), time.monotonic() + 60
            refused = [True]
            while all(refused):
                assert time.monotonic() < deadline
                replies = client.pipeline(batch)
                refused = [not isinstance(replies[at], int | list) for at in writes]
            promotion.result()
            assert not any(refused), replies
            assert client.call("LRANGE", key, 0, -1) == [str(n) for n in range(100)]


def test_a_deletion_does_not_pass_a_write_that_a_standby_refused(make_cluster):
    east, west = make_cluster(shards=1), make_cluster(shards=1)
    attach(west, east)
    gateways = {side: side.add_gateway(hold_time=60) for side in (east, west)}
    for turn, (source, side) in enumerate([(east, west), (west, east), (east, west)]):
        moves, wait = [(f"{{{turn}}}old{n}", f"{{{turn}}}new{n}") for n in range(100)], ("WAIT", 1, 100)
        assert source.call("MSET", *(word for old, _ in moves for word in (old, "v"))) == "OK"
        batch = [each for old, new in moves for each in (("SET", new, "v"), wait, ("DEL", old), wait)]
        with gateways[side].connect(60) as client, ThreadPoolExecutor() as pool:
            promotion, deadline = pool.submit(side.run, "promote", side.address), time.monotonic() + 60
            while not isinstance(client.pipeline(batch)[-2], int):
                assert time.monotonic() < deadline
            promotion.result()
            assert [move for move in moves if "v" not in client.call("MGET", *move)] == []


def test_a_standbys_gateway_answers_stale_reads_behind_a_refusal(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    confirm(source, "SET", "a", "1")
    read, write = ("GET", "a"), ("SET", "a", "2")
    with standby.add_gateway().connect() as client:
        replies = client.pipeline([read, ("STALEREADS",), write, read, ("MULTI",), write, ("EXEC",), read])
    words = [str(reply).split()[0] for reply in replies]
    assert words == ["STANDBY", "OK", "STANDBY", "1", "OK", "QUEUED", "STANDBY", "1"]


def test_a_used_cluster_that_has_half_joined_can_be_paired(make_cluster):
    source, used = make_cluster(shards=1, replicas=0), make_cluster(shards=2, replicas=0)
    attach(used, source)
    source.run("unpair", source.address, "--yes")
    force(used)
    used.run("unpair", used.address, "--yes")
    take_step(used, source, JOIN, generation=0)
    attach(used, source)
    confirm(source, "SET", "a", "1")


def test_a_restore_does_not_go_on_after_its_cluster_has_been_a_standby(make_cluster):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    node = east.primary()
    run = node.call("QUORATE", "IMPORT", "OPEN")[2].encode(errors="surrogateescape")
    claim = ("QUORATE", "IMPORT", "CLAIM", run, "0-99")
    assert node.call(*claim) == "OK"
    west.run("promote", west.address)
    confirm(west, "SET", "a", "1")
    east.run("promote", east.address)
    assert node.call(*claim).code == "NORESTORE"


def test_force_leaves_a_healthy_source_alone_while_a_shard_of_the_standby_is_down(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=3, replicas=0)
    attach(standby, source)
    keys = [standby.key(shard) for shard in range(3)]
    standby.primary(2).kill()
    forced = standby.run("promote", standby.address, "--source-gone", "--yes", check=False)
    assert forced.returncode != 0 and "nothing was changed" in forced.stderr
    assert [source.call("INCR", key) for key in keys] == [1, 1, 1]


@pytest.mark.parametrize("gap", [0, 0.02, 0.04])
def test_a_source_stops_for_the_standby_that_won_two_pairings_at_once(make_cluster, gap):
    source, *rivals = (make_cluster(shards=1, replicas=0) for _ in range(3))
    runs = []
    try:
        for rival in rivals:
            runs.append(
                subprocess.Popen(
                    [rival.program, "standby", rival.address, "--of", source.address],
                    stdin=subprocess.DEVNULL,
                )
            )
            time.sleep(gap)
        wait_until(lambda: 0 in [run.poll() for run in runs], "a pairing")
        codes = [run.wait(90) for run in runs]
    finally:
        for run in runs:
            run.kill()
    assert codes.count(0) == 1
    confirm(source, "SET", "a", 1)
    node = source.primary()
    node.pause()
    force(rivals[codes.index(0)])
    node.resume()
    wait_until(lambda: str(node.call("SET", "a", 2)).startswith("STANDBY"), "the source to stop")


def test_a_force_that_leaves_slots_out_stops_just_the_others_at_the_source(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=2)
    attach(standby, source)
    keys = [standby.key(0), standby.key(1)]
    for side in (source, standby):
        side.run("user", side.address, "quorate-standby", "--delete")
    leave_one_copy(standby)
    forced = standby.run("promote", standby.address, "--source-gone", "--yes", check=False)
    assert "The other slots take writes" in forced.stderr and standby.call("INCR", keys[1]) == 1
    assert source.primary().call("INCR", keys[1]).code == "STANDBY"
    assert source.primary().call("INCR", keys[0]) == 1


def test_a_source_that_refuses_writes_does_not_bar_a_partial_force(make_cluster):
    source, standby = make_cluster(shards=2), make_cluster(shards=3, replicas=0)
    attach(standby, source)
    key = standby.key(0)
    leave_one_copy(source)
    standby.primary(2).kill()
    forced = standby.run("promote", standby.address, "--source-gone", "--yes", check=False)
    assert "The other slots take writes" in forced.stderr and standby.call("INCR", key) == 1


def test_a_source_that_restarts_amid_a_change_of_standbys_serves_once_that_is_finished(make_cluster):
    source, former, unfinished = (make_cluster(shards=1, replicas=0) for _ in range(3))
    attach(former, source)
    take_step(source, unfinished, LEAD, generation=0)
    source.primary().restart()
    await_problem(source, "until its standby says")
    attach(unfinished, source)
    assert source.call("SET", "a", 1) == "OK"
