"""One machine's wrong clock moves no expiry, and status names the machine."""

import contextlib
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness import Error, wait_until
from harness.node import remove_rings
from moments import Following, next_moment, restore
from pairs import attach, confirm, stale

HOUR = 3600
HOLD = 1800
# By default, a shard whose nodes have all restarted would wait for the spares on the hosts that are gone.
WITHOUT_SILENT = {"restart_without_silent": "yes", "restart_wait": "100ms"}


class Clocks:
    """A wall clock of its own for each rack, which is also a host."""

    def __init__(self, cluster, folder):
        self.folder = folder
        library = folder / "clock.so"
        source = Path(__file__).parents[1] / "audit" / "audit_clock.c"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        for node in cluster.nodes:
            (folder / node.rack).write_bytes(bytes(8))
            node.env = {"LD_PRELOAD": str(library), "AUDIT_CLOCK": str(folder / node.rack)}
            node.env["ASAN_OPTIONS"] = "verify_asan_link_order=0"

    def set(self, rack, seconds):
        with (self.folder / rack).open("r+b") as clock:
            clock.write(struct.pack("ll", *divmod(round(seconds * 10**9), 10**9)))


@pytest.fixture
def with_clocks(make_cluster, folder):
    def make(shards=1, replicas=2, wrong=None, racks=(), **settings):
        cluster = make_cluster(shards, replicas, start=False, **settings)
        for node, rack in zip(cluster.nodes, racks, strict=False):
            node.rack = rack
        clocks = Clocks(cluster, folder)
        for rack, seconds in (wrong or {}).items():
            clocks.set(rack, seconds)
        cluster.start()
        cluster.create(shards, replicas)
        return cluster, clocks

    return make


def lead(cluster, node):
    if cluster.primary() is not node:
        node.call("CLUSTER", "FAILOVER")
    wait_until(lambda: node.call("EXISTS", "none") == 0, f"{node} to lead")
    cluster.wait_healthy()


def time_is_right(node, step=0):
    before = time.time()
    seconds, micros = node.call("TIME")
    return before - 1 < int(seconds) + int(micros) / 1e6 - step < time.time() + 1


def hold(cluster, name):
    """Makes a deadline in each way. Returns a check that all of them stand."""
    before = time.time()
    key, fields, token, fixed = (f"{{{name}}}{part}" for part in ("key", "fields", "token", "fixed"))
    assert cluster.call("ONCE", token, HOLD * 1000, "SET", key, 1, "EX", HOLD) == "OK"
    assert cluster.call("HSETEX", fields, "EX", HOLD, "FIELDS", 1, "field", 1) == 1
    assert cluster.call("SET", fixed, 1, "EXAT", int(before) + HOLD) == "OK"
    stamp = int(cluster.call("XADD", f"{{{name}}}log", "*", "a", 1).partition("-")[0]) / 1000
    after = time.time()
    assert before - 1 < stamp < after + 1

    def check():
        asked = time.time()
        left = [cluster.call("PTTL", each) for each in (key, token, fixed)]
        left += cluster.call("HPTTL", fields, "FIELDS", 1, "field")
        for millis in left:
            assert before - 2 - time.time() < millis / 1000 - HOLD < after + 1 - asked, left

    check()
    return check


def problems(cluster):
    return [problem["text"] for problem in cluster.status()["problems"] if problem["kind"] == "clock"]


@pytest.mark.parametrize("step", [HOUR, -HOUR])
def test_a_replica_with_a_wrong_clock_takes_over(with_clocks, step):
    cluster, clocks = with_clocks()
    first, odd, _ = cluster.copies()
    early = hold(cluster, "early")
    clocks.set(odd.rack, step)
    lead(cluster, odd)
    early()
    late = hold(cluster, "late")
    assert time_is_right(odd)

    words = f"host {odd.rack}, whose clock is 3600 s {'ahead of' if step > 0 else 'behind'}"
    wait_until(lambda: words in cluster.run("status", first.address).stdout, "status to name the machine")
    assert len(problems(cluster)) == 1
    assert cluster.run("status", first.address, "--strict", check=False).returncode == 3
    assert abs(odd.admin("EVENTS")[-1]["time_us"] / 1e6 - time.time()) < HOUR / 2

    lead(cluster, first)
    early(), late()
    clocks.set(odd.rack, 0)
    wait_until(lambda: not problems(cluster), "the problem to end")


def test_a_primary_s_clock_steps(with_clocks):
    cluster, clocks = with_clocks()
    check = hold(cluster, "a")
    for step in (HOUR, -HOUR, 2, 0):
        clocks.set(cluster.primary().rack, step)
        check()
    assert cluster.call("SET", "brief", 1, "PX", 100) == "OK"
    clocks.set(cluster.primary().rack, -HOUR)
    wait_until(lambda: cluster.call("GET", "brief") is None, "a key to expire")


def test_a_cluster_is_created_with_a_wrong_clock(with_clocks):
    cluster, _ = with_clocks(shards=3, wrong={"rack-1": HOUR})
    assert {cluster.shard_of(f"{{{name}}}") for name in "abc"} == {0, 1, 2}
    for name in "abc":
        hold(cluster, name)
    assert all(time_is_right(node) for node in cluster.nodes)


def test_a_lone_copy_restarts_with_a_wrong_clock(with_clocks):
    cluster, clocks = with_clocks(shards=3, replicas=0)
    check = hold(cluster, "a")
    node = cluster.primary(cluster.shard_of("{a}"))
    node.kill()
    clocks.set(node.rack, HOUR)
    node.start()
    check()


def test_a_lone_copy_with_a_wrong_clock_hears_no_one_at_first(with_clocks):
    cluster, clocks = with_clocks(shards=3, replicas=0)
    check = hold(cluster, "a")
    node = cluster.primary(cluster.shard_of("{a}"))
    others = [other for other in cluster.nodes if other is not node]
    node.kill()
    clocks.set(node.rack, HOUR)
    for other in others:
        other.pause()
    node.start()
    time.sleep(7.5)  # Its unanswered polls grow seconds apart.
    for other in others:
        other.resume()
    check()


@pytest.mark.parametrize("step", [HOUR, -HOUR])
def test_two_hosts_of_three_restart_and_disagree(with_clocks, step):
    cluster, clocks = with_clocks(shards=3, replicas=0)
    check = hold(cluster, "a")
    odd = cluster.primary(cluster.shard_of("{a}"))
    other, last = (node for node in cluster.nodes if node is not odd)
    cluster.stop()
    clocks.set(odd.rack, step)
    cluster.start([odd, other])
    wait_until(lambda: odd.call("CLUSTER", "INFO") and time_is_right(odd), "the time to be learned")
    assert time_is_right(other)
    last.start()
    check()


def test_two_hosts_restart_and_one_is_behind_by_less_than_the_outage(with_clocks):
    cluster, clocks = with_clocks(shards=4, replicas=0, racks=["behind", "right"] * 2)
    odd = cluster.rack("behind")[0]
    key = cluster.key(next(shard for shard in range(4) if cluster.primary(shard) is odd))
    wait_until(lambda: all((node.dir / "time").exists() for node in cluster.nodes), "the clocks to agree")
    cluster.kill()
    clocks.set("behind", HOUR)
    clocks.set("right", 2 * HOUR)
    cluster.start()

    def held():
        return odd.call("SET", key, 1, "EX", HOLD) == "OK"

    wait_until(lambda: held() or "refuses deadlines" in odd.log(), "a write, or a wait for the time")
    written = held()
    clocks.set("behind", 2 * HOUR)
    if not written:
        wait_until(held, "a write")
    wait_until(lambda: time_is_right(odd, 2 * HOUR), "the time to be learned")
    assert odd.call("GET", key) == "1"


def test_three_hosts_with_one_wrong_time_restart_before_the_rest(with_clocks):
    cluster, clocks = with_clocks(shards=7, replicas=0, racks="abcdefg")
    check = hold(cluster, "a")
    odd = cluster.primary(cluster.shard_of("{a}"))
    first, rest = [odd], [node for node in cluster.nodes if node is not odd]
    first += [rest.pop(), rest.pop()]
    cluster.kill()
    for node in first:
        clocks.set(node.rack, HOUR)
    cluster.start(first)
    time.sleep(2)  # They ask each other for the time.
    cluster.start(rest)
    check()


def test_a_node_that_is_cut_off_keeps_the_time(with_clocks):
    cluster, clocks = with_clocks(shards=3, replicas=0)
    hold(cluster, "a")
    node = cluster.primary(cluster.shard_of("{a}"))
    for other in set(cluster.nodes) - {node}:
        other.pause()
    clocks.set(node.rack, HOUR)
    wait_until(lambda: "whose clock is 3600 s ahead" in node.log(), "the node to notice")
    assert node.call("GET", "{a}key") == "1"
    assert time_is_right(node)


def test_the_cluster_follows_most_of_its_clocks(with_clocks):
    cluster, clocks = with_clocks()
    clocks.set("rack-1", HOUR)
    clocks.set("rack-2", HOUR)
    wait_until(lambda: all(time_is_right(node, HOUR) for node in cluster.nodes), "all to follow")
    wait_until(
        lambda: ["host rack-3" in text for text in problems(cluster)] == [True], "the third to be named"
    )


def test_a_wrong_clock_does_not_win_when_one_of_two_that_differ_a_little_dies(with_clocks):
    cluster, _ = with_clocks(shards=3, replicas=0, wrong={"rack-1": HOUR, "rack-3": 1})
    (odd,), (witness,), (last,) = (cluster.rack(f"rack-{n}") for n in (1, 2, 3))
    key = cluster.key(next(shard for shard in range(3) if cluster.primary(shard) is odd))
    assert cluster.call("SET", key, 1, "EX", HOLD) == "OK"
    last.kill()
    for _ in range(48):  # Longer than the gap between two polls.
        assert odd.call("GET", key) == "1"
        time.sleep(0.25)
    assert abs(int(odd.call("TIME")[0]) - int(witness.call("TIME")[0])) < 5


def test_three_wrong_hosts_and_two_right_ones_restart_before_the_rest(with_clocks):
    cluster, clocks = with_clocks(shards=3, racks="abcdefghi")
    checks = [hold(cluster, name) for name in "abc"]
    wrong = [cluster.primary(shard) for shard in range(3)]
    voters = [cluster.node(node["id"]) for node in cluster.status()["nodes"] if node["seat"]]
    right = sorted((node for node in cluster.nodes if node not in wrong), key=lambda node: node not in voters)
    cluster.kill()
    for node in wrong:
        clocks.set(node.rack, HOUR)
    cluster.start(wrong + right[:2])

    def decided(node):
        return "refuses deadlines" in node.log() or node.call("EXISTS", "{a}key") in (0, 1)

    with contextlib.suppress(AssertionError):  # They may also wait for the other nodes' folders.
        wait_until(lambda: any(decided(node) for node in wrong), timeout=10)
    cluster.start(right[2:])
    for check in checks:
        check()


def test_a_clock_that_is_ahead_and_a_dead_host_do_not_stop_a_restart(with_clocks):
    cluster, clocks = with_clocks(shards=1, spares=1, racks="abcd", **WITHOUT_SILENT)
    check = hold(cluster, "a")
    copies = cluster.copies()
    cluster.kill()
    clocks.set(copies[1].rack, HOUR)
    cluster.start(copies)
    check()


@pytest.mark.parametrize(
    "outage", [0, 2 * HOUR], ids=["behind-the-last-time", "behind-by-less-than-the-outage"]
)
def test_three_slow_hosts_and_two_right_ones_restart_before_the_rest(with_clocks, outage):
    cluster, clocks = with_clocks(shards=5, replicas=0, spares=4, racks="abcdefghi")
    first = [cluster.primary(shard) for shard in range(5)]
    wait_until(lambda: all((node.dir / "time").exists() for node in first), "the clocks to agree")
    slow, key = first[0], cluster.key(0)
    cluster.kill()
    for node in cluster.nodes:
        clocks.set(node.rack, outage - HOUR * (node in first[:3]))
    cluster.start(first)

    def held():
        return slow.call("SET", key, 1, "EX", HOLD) == "OK"

    wait_until(lambda: held() or "refuses deadlines" in slow.log(), "a write, or a wait for the time")
    written = held()
    cluster.start([node for node in cluster.nodes if node not in first])
    wait_until(lambda: time_is_right(slow, outage), "the time to be learned")
    if not written:
        wait_until(held, "a write")
    assert cluster.call("GET", key) == "1"


def test_one_wrong_clock_ends_no_failover_while_half_of_the_hosts_are_gone(with_clocks):
    cluster, clocks = with_clocks(shards=1, spares=3, racks="abcdef", **WITHOUT_SILENT)
    check = hold(cluster, "a")
    copies = cluster.copies()
    cluster.kill()
    cluster.start(copies)
    check()
    primary, odd, _ = wait_until(lambda: len(found := cluster.copies()) == 3 and found, "the copies")
    odd.kill()
    clocks.set(odd.rack, HOUR)
    odd.start()
    wait_until(lambda: odd in cluster.copies() and odd.admin("NODE")["ready"], "it to rejoin")
    primary.kill()
    cluster.wait_for_heir(0, primary)
    check()


def test_recover_makes_no_node_lead_by_a_disputed_clock(with_clocks):
    cluster, clocks = with_clocks()
    check = hold(cluster, "a")
    slow, right, _ = cluster.copies()
    wait_until(lambda: all((node.dir / "time").exists() for node in (slow, right)), "the clocks to agree")
    cluster.kill()
    clocks.set(slow.rack, 60)
    clocks.set(right.rack, 120)  # As after an outage of two minutes.
    cluster.start([slow, right])
    wait_until(
        lambda: all("refuses deadlines" in node.log() for node in (slow, right)), "a wait for the time"
    )
    done = cluster.run("recover", right.address, "--yes", *cluster.gone(), check=False)
    assert done.returncode == 1 and "clocks" in done.stderr

    for node in slow, right:
        clocks.set(node.rack, 0)
    wait_until(
        lambda: cluster.run("recover", right.address, "--yes", *cluster.gone(), check=False).returncode == 0
    )
    check()


def test_a_clock_that_is_a_little_behind_the_last_time_is_not_overruled(with_clocks):
    cluster, clocks = with_clocks(shards=3, replicas=0)
    check = hold(cluster, "a")
    odd = cluster.primary(cluster.shard_of("{a}"))
    right, last = (node for node in cluster.nodes if node is not odd)
    wait_until(lambda: all((node.dir / "time").exists() for node in cluster.nodes), "the clocks to agree")
    cluster.kill()
    clocks.set(odd.rack, HOUR)
    for node in odd, right:  # As if the cluster's time had been 0.9 s ahead of the right clock.
        (node.dir / "time").write_text(f"{int((time.time() + 0.9) * 1e6):020}\n")
    cluster.start([odd, right])
    wait_until(
        lambda: "refuses deadlines" in odd.log() or odd.call("EXISTS", "{a}key") in (0, 1), "a decision"
    )
    assert time_is_right(odd)
    last.start()
    check()


def test_a_node_on_the_last_host_learns_the_time_from_its_neighbours(with_clocks):
    cluster, clocks = with_clocks(shards=3, replicas=0, racks="aaa")
    others = [cluster.add_node(rack) for rack in "bc"]
    wait_until(lambda: len(cluster.status()["nodes"]) == 5, "the other hosts to join")
    check = hold(cluster, "a")
    node = cluster.primary(cluster.shard_of("{a}"))
    wait_until(lambda: all(len(each.admin("STATUS")["nodes"]) == 5 for each in cluster.nodes), "the news")
    saved = [bytes.fromhex(other.id) for other in others]
    wait_until(
        lambda: any(all(each in path.read_bytes() for each in saved) for path in node.dir.glob("map*")),
        "the node to save its map",
    )
    wait_until(lambda: all((each.dir / "time").exists() for each in cluster.nodes), "the clocks to agree")
    cluster.kill(others)
    wait_until(lambda: sum(each["failed"] for each in node.admin("STATUS")["nodes"]) == 2, "both to fail")
    clocks.set("a", HOUR)
    node.kill()
    node.start()
    check()


def test_recover_is_not_refused_for_the_clock_of_a_host_that_has_died(with_clocks):
    cluster, clocks = with_clocks()
    check = hold(cluster, "a")
    fast, right, _ = cluster.copies()
    cluster.kill()
    clocks.set(fast.rack, HOUR)
    cluster.start([fast, right])
    wait_until(lambda: "clocks" in cluster.run("recover", right.address, check=False).stderr, "a dispute")
    fast.kill()
    wait_until(
        lambda: cluster.run("recover", right.address, "--yes", *cluster.gone(), check=False).returncode == 0
    )
    check()


def reboot(nodes):
    """Makes the time that they noted look like that of another boot."""
    this_boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    for node in nodes:
        path = node.dir / "time"
        path.write_text(path.read_text().replace(this_boot, "0" * len(this_boot)))


def leave_one_host(with_clocks):
    """Host a has every shard and most voters, and the other two have failed."""
    cluster, clocks = with_clocks(shards=3, replicas=0, racks="aaa", **WITHOUT_SILENT)
    last, others = list(cluster.nodes), [cluster.add_node(rack) for rack in "bc"]
    wait_until(lambda: all(len(node.admin("STATUS")["nodes"]) == 5 for node in cluster.nodes), "the news")
    check = hold(cluster, "a")
    assert cluster.call("SET", "{a}plain", "kept") == "OK"
    cluster.kill(others)
    wait_until(
        lambda: all(sum(each["failed"] for each in node.admin("STATUS")["nodes"]) == 2 for node in last)
    )
    wait_until(lambda: all((node.dir / "time").exists() for node in last), "the time to be noted")
    cluster.wait_healthy()
    return cluster, clocks, last, others, check


def is_refused_for_the_time(reply):
    return isinstance(reply, Error) and reply.code == "TRYAGAIN" and "trust-clock" in reply


def test_the_last_host_carries_the_time_through_a_restart_of_all_its_nodes(with_clocks):
    cluster, clocks, last, _, check = leave_one_host(with_clocks)
    clocks.set("a", HOUR)
    for _ in range(2):
        cluster.kill(last)
        cluster.start(last)
        check()


@pytest.mark.parametrize("end", ["operator", "host"])
def test_the_last_host_serves_no_deadline_after_a_reboot(with_clocks, end):
    cluster, clocks, last, others, check = leave_one_host(with_clocks)
    cluster.kill(last)
    reboot(last)
    clocks.set("a", HOUR)
    cluster.start(last)
    assert cluster.call("GET", "{a}plain") == "kept"
    node, gateway = cluster.primary(cluster.shard_of("{a}")), cluster.add_gateway(hold_time=1)
    assert node.call("XGROUP", "CREATE", "{a}log", "group", 0) == "OK"
    script = "redis.call('SET', KEYS[1], 'half'); return redis.pcall('GET', '{a}key')"
    for command in [
        ("GET", "{a}key"),
        ("DEL", "{a}plain", "{a}fixed"),
        ("HGET", "{a}fields", "field"),
        ("SET", "{a}new", 1, "EX", 10),
        ("EXPIRE", "{a}plain", 10),
        ("ONCE", "{a}other", 1000, "DEL", "{a}plain"),
        ("EVAL", script, 1, "{a}plain"),
        ("SORT", "{a}none", "BY", "{a}*"),
        ("XAUTOCLAIM", "{a}log", "group", "consumer", 60_000, 0),
        ("XCLAIM", "{a}log", "group", "consumer", 60_000, "1-1"),
        ("SCAN", 0),
        ("KEYS", "*"),
        ("RANDOMKEY",),
    ]:
        assert is_refused_for_the_time(node.call(*command)), command
    with node.connect() as client:
        assert is_refused_for_the_time(
            client.pipeline([("MULTI",), ("DEL", "{a}plain"), ("TTL", "{a}key"), ("EXEC",)])[-1]
        )
    assert gateway.call("SET", "{a}key", 2).code == "TRYAGAIN"
    assert gateway.call("APPEND", "{a}plain", "!") == len("kept!")
    wait_until(lambda: "trust-clock" in cluster.run("status", node.address, check=False).stdout, "a problem")

    clocks.set("a", 0)
    assert is_refused_for_the_time(node.call("GET", "{a}key"))
    if end == "operator":
        assert cluster.run("trust-clock", last[0].address, input="no\n", check=False).returncode == 1
        assert is_refused_for_the_time(node.call("GET", "{a}key"))
        cluster.run("trust-clock", last[0].address, "--yes")
    else:
        others[0].start()
    check()
    if end == "host":
        assert "is not FAIL" in cluster.run("trust-clock", node.address, "--yes", check=False).stderr


def has_saved_its_map(node, since):
    return max(path.stat().st_mtime for path in node.dir.glob("map*")) > since


def test_forgetting_the_other_hosts_does_not_vouch_for_the_last_clock(with_clocks):
    cluster, clocks, last, others, check = leave_one_host(with_clocks)
    for other in others:
        cluster.run("forget", last[0].address, other.id)
    wait_until(lambda: all(len(node.admin("STATUS")["nodes"]) == 3 for node in last), "the news")
    known = time.time()

    def after_a_reboot():
        cluster.stop(last)
        reboot(last)
        cluster.start(last)
        assert cluster.call("GET", "{a}plain") == "kept"
        assert len(last[0].admin("STATUS")["nodes"]) == 3
        return cluster.primary(cluster.shard_of("{a}")).call("GET", "{a}key")

    last[0].restart()  # A new roll, which every voter saves with its map.
    wait_until(lambda: all(has_saved_its_map(node, known) for node in last), "the maps to be saved")
    clocks.set("a", HOUR)
    assert is_refused_for_the_time(after_a_reboot())
    clocks.set("a", 0)
    cluster.run("trust-clock", last[0].address, "--yes")
    wait_until(
        lambda: all((node.dir / "time").read_text().split()[1] == "1" for node in last), "a note of it"
    )
    assert after_a_reboot() == "1"  # It now counts as a cluster of one host.
    check()


def test_a_cluster_that_only_ever_had_one_host_follows_its_clock(with_clocks):
    cluster, _ = with_clocks(racks="aaa")
    check = hold(cluster, "a")
    wait_until(lambda: all((node.dir / "time").exists() for node in cluster.nodes), "the time to be noted")
    cluster.kill()
    reboot(cluster.nodes)
    cluster.start()
    check()


def test_a_recovery_on_a_host_with_a_wrong_clock_keeps_the_time(with_clocks):
    cluster, _ = with_clocks(shards=2, wrong={"rack-1": HOUR})
    checks = [hold(cluster, name) for name in "ab"]
    survivors = cluster.rack("rack-1")
    wait_until(lambda: all(map(time_is_right, survivors)), "the clocks to be compared")
    cluster.kill([node for node in cluster.nodes if node not in survivors])
    command = "recover", survivors[0].address, "--yes", *cluster.gone()
    wait_until(lambda: "The roll is recovered" in cluster.run(*command, check=False).stdout)
    assert all(map(time_is_right, survivors))
    for rack in "bbcc":
        cluster.add_node(rack, start=False).seeds = [survivors[0].address]
        cluster.nodes[-1].start()
    for check in checks:
        check()


def test_hosts_that_restart_and_disagree_serve_keys_with_no_deadline(with_clocks):
    cluster, clocks = with_clocks(shards=1, spares=1, racks="abcd", **WITHOUT_SILENT)
    check = hold(cluster, "a")
    assert cluster.call("SET", "plain", "kept") == "OK"
    copies = cluster.copies()
    wait_until(lambda: all((node.dir / "time").exists() for node in copies), "the clocks to agree")
    cluster.kill()
    for node, seconds in zip(copies, (60, 120, 120), strict=True):
        clocks.set(node.rack, seconds)
    cluster.start(copies)
    assert cluster.call("GET", "plain") == "kept"
    assert is_refused_for_the_time(cluster.primary().call("GET", "{a}key"))
    wait_until(lambda: any("clocks disagree" in text for text in problems(cluster)), "a problem")
    for node in copies:
        clocks.set(node.rack, 0)
    check()


@pytest.mark.parametrize("case", ["followed before", "followed later", "last host"])
def test_no_write_is_dated_by_an_unchecked_clock(with_clocks, make_cluster, folder, case):
    if case == "last host":
        cluster, clocks, back, absent, _ = leave_one_host(with_clocks)
    else:
        cluster, clocks = with_clocks(shards=1, spares=1, racks="abcd", restart_without_silent="yes")
        back = cluster.copies()
        absent = [node for node in cluster.nodes if node not in back]
    following = Following(cluster, folder / "backup", address=back[0].address)
    assert cluster.call("SET", "{a}plain", "early") == "OK"
    if case != "followed later":
        with following:
            following.wait_saved()
    wait_until(lambda: all((node.dir / "time").exists() for node in back), "the clocks to agree")
    cluster.kill([node for node in cluster.nodes if node.running])
    if case == "last host":
        reboot(back)
    for node, hours in zip(back, (1, 2, 2), strict=False):
        clocks.set(node.rack, hours * HOUR)
    cluster.start(back)
    assert cluster.call("GET", "{a}plain") == "early"
    with following:
        before = next_moment()
        assert cluster.call("SET", "{a}plain", "undated") == "OK"
        after = next_moment()
        assert cluster.primary(cluster.shard_of("{a}")).call("EXPIRE", "{a}plain", HOUR).code == "TRYAGAIN"
        time.sleep(2)  # A feed that would go by this clock has time to begin.
        for node in back:
            clocks.set(node.rack, 0)
        cluster.start(absent)
        end = following.wait_saved()
    assert end <= next_moment(0)
    target = make_cluster(shards=1, replicas=0)
    for moment in before, after:
        refused = restore(target, following.folder, moment, check=False)
        assert refused.returncode == 1 and "does not cover" in refused.stderr
    assert target.call("DBSIZE") == 0
    restore(target, following.folder, end)
    assert target.call("GET", "{a}plain") == "undated"


def test_a_standby_gets_undated_writes_once_the_time_is_known(with_clocks, make_cluster):
    cluster, _, last, absent, _ = leave_one_host(with_clocks)
    standby = make_cluster(shards=1, replicas=0)
    attach(standby, cluster)
    confirm(cluster, "SET", "{a}plain", "early")
    cluster.kill(last)
    reboot(last)
    cluster.start(last)
    assert cluster.call("GET", "{a}plain") == "early"
    with cluster.primary(cluster.shard_of("{a}")).connect() as client:
        wait_until(lambda: client.call("SET", "{a}plain", "undated") == "OK", "a write")
        assert client.call("WAITSTANDBY", 500) == 0
    cluster.start(absent)
    wait_until(lambda: stale(standby.primary(), "GET", "{a}plain") == "undated", "the standby's new copy")


def test_new_hosts_outvote_the_clock_of_a_recovery(with_clocks):
    cluster, clocks = with_clocks()
    check = hold(cluster, "a")
    last = cluster.primary()
    wait_until((last.dir / "time").exists, "the time to be noted")
    cluster.kill()
    reboot([last])
    clocks.set(last.rack, HOUR)
    last.start()
    command = "recover", last.address, "--yes", *cluster.gone()
    wait_until(lambda: "The roll is recovered" in cluster.run(*command, check=False).stdout)
    for rack in "bc":
        cluster.add_node(rack, start=False).seeds = [last.address]
        cluster.nodes[-1].start()
    check()


def test_a_lone_host_that_forgot_a_node_follows_its_clock_under_a_new_name(with_clocks):
    cluster, _ = with_clocks(spares=1, racks="aaaa")
    check = hold(cluster, "a")
    copies = cluster.copies()
    (spare,) = set(cluster.nodes) - set(copies)
    spare.kill()
    wait_until(lambda: cluster.run("forget", copies[0].address, spare.id, check=False).returncode == 0)
    wait_until(lambda: all(len(node.admin("STATUS")["nodes"]) == 3 for node in copies), "the news")
    known = time.time()
    copies[0].restart()  # A new roll, which every voter saves with its map.
    wait_until(lambda: all(has_saved_its_map(node, known) for node in copies), "the maps to be saved")
    cluster.wait_healthy()
    wait_until(lambda: all((node.dir / "time").exists() for node in copies), "the time to be noted")
    for _ in range(2):
        cluster.stop(copies)
        reboot(copies)
        for node in copies:
            node.rack = "renamed"
        cluster.start(copies)
        check()
        wait_until(lambda: all((node.dir / "time").read_text().split()[1] == "1" for node in copies))


def test_the_first_recovery_passes_the_epochs_of_a_restart_with_fast_clocks(with_clocks):
    cluster, clocks = with_clocks(spares=1, racks="abcd", restart_without_silent="yes")
    copies = cluster.copies()
    (spare,) = set(cluster.nodes) - set(copies)
    assert cluster.call("SET", "k", 1) == "OK"
    cluster.kill()
    for node in cluster.nodes:
        remove_rings(node.dir)
    for node in copies:
        clocks.set(node.rack, 48 * HOUR)
    cluster.start(copies)
    before = cluster.call("FENCE", "k")[1]
    assert before > 10**13  # The restart has gone by the clock.
    cluster.kill(copies)
    spare.start()
    command = "recover", spare.address, "--yes", "--all", *cluster.gone()

    def recovered_epoch():
        cluster.run(*command, check=False)
        return not isinstance(fence := spare.call("FENCE", "k"), Error) and fence[1]

    assert wait_until(recovered_epoch, "the recovery", 90) > before
