"""Plays every scenario of `quorate drill` on real processes. docs/dev/drills.md says what each one expects."""

import os
import re
import subprocess

import pytest
from harness import QUORATE, quorate
from harness.node import remove_rings

HELP = quorate("drill", "--help").stdout
SCENARIOS = dict(re.findall(r"^  ([a-z-]+) +?([* ]) [a-z]", HELP.partition("Scenarios")[2], re.MULTILINE))
AILMENTS = re.search(r"--ailment.*?\{(.*?)\}", HELP, re.DOTALL)[1].split(",")

# A server that breaks a rule is caught at this load, and often missed at a lighter one.
LOAD = ["--rate", 10_000, "--clients", 8]
OPTIONS = {
    "calm": ["--duration", "2", "--rate", "20000"],
    "random": ["--duration", "20"],
    "havoc": ["--duration", "10"],
    "retries": ["--workload", "once"],
}
# An open bug: the nodes' bar rises with the noise, and passes these ailments at about so many milliseconds.
HIDDEN_BY_NOISE = {"delay-20": 5, "delay-200": 60, "cap": 15, "stutter": 15, "slow-disk": 10}
DEVICES = ["/dev/net/tun", "/dev/fuse", "/dev/loop-control"]


def has_test_hosts():
    if os.geteuid() != 0 or not all(os.access(device, os.R_OK | os.W_OK) for device in DEVICES):
        return False
    return subprocess.run(["unshare", "--net", "true"], capture_output=True, check=False).returncode == 0


def drill(*arguments, **options):
    return quorate("drill", *arguments, check=False, timeout=600, **options)


def only_noise_kept_nodes_in(output):
    """Whether each broken promise is a node that stayed or returned amid enough noise to hide its ailment."""
    reports = re.findall(r"([a-z0-9-]+): it (?:left|stayed).*\n.*often took (\d+) ms, and (\d+) at", output)
    hidden = [
        name
        for name, usual, worst in reports
        if max(int(usual), int(worst) / 2) >= HIDDEN_BY_NOISE.get(name, float("inf"))
    ]
    known = [f"with {name}, the node " for name in hidden]
    if reports and reports[-1][0] in hidden:  # It returned after the watch, which ends the drill.
        known.append("expected STATUS to name the node")
    broken = re.findall(r"VIOLATION: (.*)", output)
    counted = f"FAIL: sick machines ({len(broken)}). The evidence" in output
    return counted and all(line.startswith(tuple(known)) for line in broken)


def test_help_lists_the_scenarios():
    assert SCENARIOS["pause"] == " "
    assert SCENARIOS["partition"] == "*"
    assert len(AILMENTS) >= 12 and "mtu-hole" in AILMENTS


@pytest.mark.parametrize(
    "scenario", [name for name in SCENARIOS if not name.startswith(("sick-", "region-"))]
)
def test_promises_hold(scenario, tmp_path):
    if SCENARIOS[scenario] == "*" and not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    options = OPTIONS.get(scenario, [])
    load = [] if "--rate" in options else LOAD
    result = drill(scenario, "--seed", "1", "--dir", tmp_path, *load, *options)
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert "left out" not in result.stdout
    answered, fenced = re.search(r"Checked (\d+) answered requests \((\d+) with", result.stdout).groups()
    assert int(answered) > int(fenced) > 100


def drill_regions(scenario, folder, *more, **options):
    """The usual load is light, since the fare holds are what these drills check."""
    if not has_test_hosts():
        pytest.skip("needs root, for network namespaces")
    shape = ["--shards", 2, "--keys", 1000, "--rate", 100, "--clients", 1, "--workload", "register"]
    result = drill(scenario, "--seed", 1, "--dir", folder, *shape, *more, **options)
    print(result.stdout, result.stderr)
    return result


def test_confirmed_holds_outlive_their_region(tmp_path):
    result = drill_regions("region-loss", tmp_path)
    assert result.returncode == 0
    confirmed, given_up = re.findall(r"confirmed (\d+), .* gave up (\d+)", result.stdout)[-1]
    assert int(confirmed) >= 24 and int(given_up) >= 24  # The drill waits for one of each rider's.


def test_confirmed_holds_outlive_promotions_amid_faults(tmp_path):
    result = drill_regions("region-faults", tmp_path, "--gateway", "--duration", 40)
    assert result.returncode == 0
    assert int(re.findall(r"confirmed (\d+), ", result.stdout)[-1]) >= 24


def test_a_source_that_confirms_without_its_standby_is_caught(tmp_path):
    broken = {"program": QUORATE + "_broken", "env": {"BROKEN_RULES": "B4_no_receipt"}}
    result = drill_regions("region-loss", tmp_path, **broken)
    assert result.returncode == 1
    assert "BROKEN (confirmed writes)" in result.stdout and "BROKEN (old source)" in result.stdout


@pytest.mark.parametrize("part", range(4))
@pytest.mark.parametrize("calm", [1.5, 4])
@pytest.mark.parametrize("scenario", ["sick-replica", "sick-primary"])
def test_a_sick_machine_is_routed_around_in_time(scenario, calm, part, tmp_path):
    """After the shorter calm, a tenure is still young."""
    if not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    ailments = [name for name in AILMENTS[part::4] if (scenario, name) != ("sick-primary", "silence")]
    options = ["--calm", calm, *(word for name in ailments for word in ("--ailment", name))]
    result = drill(scenario, "--seed", "1", "--dir", tmp_path, "--rate", "1500", *options)
    print(result.stdout, result.stderr)
    if only_noise_kept_nodes_in(result.stdout):
        pytest.xfail("an open bug: a busy shard keeps a sick machine")
    assert re.findall(r"([a-z0-9-]+): it (?:left|stayed)", result.stdout) == ailments
    assert result.returncode == 0


@pytest.mark.parametrize("scenario", ["quick-restart", "cold-start", "cold-start-damaged"])
def test_the_ring_keeps_what_was_acknowledged_from_memory(scenario, tmp_path):
    result = drill(scenario, "--set", "ack-after=memory", "--seed", "1", "--dir", tmp_path, *LOAD)
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert int(re.search(r"Checked (\d+) answered requests", result.stdout)[1]) > 100


def test_full_disks_behind_a_gateway_break_no_promise(tmp_path):
    if not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    faults = ["--fault", "full-disk", "--overlap", 3, "--duration", 20, "--seed", 2]
    result = drill("random", "--gateway", *faults, "--dir", tmp_path, *LOAD)
    print(result.stdout, result.stderr)
    assert result.returncode == 0


@pytest.mark.parametrize("scenario", ["rack-loss", "partition", "power-cut", "reshard-faults", "dead-shard"])
def test_clients_of_a_gateway_get_no_error(scenario, tmp_path):
    if SCENARIOS[scenario] == "*" and not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    result = drill(scenario, "--gateway", "--seed", "1", "--dir", tmp_path, *LOAD)
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert int(re.search(r"the gateway answered (\d+)", result.stdout)[1]) > 100


@pytest.mark.parametrize(
    "scenario, rules, promises",
    [
        ("one-way", "S6_redirect", "refused writes|linearizable keys"),
        ("partition", "S1_async S14_ack_before_log", "acknowledged writes"),
        ("power-cut", "S1_async S14_ack_before_log", "acknowledged writes|linearizable keys"),
    ],
)
def test_a_server_that_breaks_a_rule_is_caught(scenario, rules, promises, tmp_path):
    """tests/broken builds the server. It does harm only if a fault meets a write, so it gets several seeds."""
    if SCENARIOS[scenario] == "*" and not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    for seed in range(1, 13):
        options = ["--seed", seed, "--dir", tmp_path / str(seed), *LOAD]
        result = drill(scenario, *options, program=QUORATE + "_broken", env={"BROKEN_RULES": rules})
        print(result.stdout, result.stderr)
        if re.search(rf"BROKEN \(({promises})\)", result.stdout):
            assert result.returncode == 1
            return
    pytest.fail("no drill noticed")


@pytest.mark.parametrize("rule, io", [("N2_write_not_synced", "io_uring"), ("N2_thread_not_synced", "epoll")])
def test_a_server_whose_log_never_syncs_is_caught_at_once(rule, io, tmp_path):
    if not has_test_hosts():
        pytest.skip("needs root, for its disks")
    options = ["--seed", 1, "--dir", tmp_path, *LOAD, "--set", f"io={io}"]
    command = [QUORATE + "_broken", "drill", "power-cut", *map(str, options)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, env=os.environ | {"BROKEN_RULES": rule}
    ) as run:
        # Shards whose logs have holes may refuse to start, and the drill would wait a minute for them.
        verdict = next((line for line in run.stdout if re.search("VIOLATION|BROKEN|PASS", line)), "")
        run.kill()
    remove_rings(tmp_path)
    if "expected writes to resume" in verdict:  # A slow server gives that too.
        logs = "".join(log.read_text() for log in tmp_path.glob("node-*.log"))
        assert re.search("found damage|this node had synced it up to", logs)  # A hole, or a lost end.
    assert re.search(
        r"expected (writes to resume|no damage)|BROKEN \((acknowledged writes|linearizable keys)", verdict
    )


def test_a_sick_replica_that_is_waited_for_fails_the_drill(tmp_path):
    if not has_test_hosts():
        pytest.skip("needs root, for network namespaces, FUSE and loop devices")
    patient = ["--set", "slow-margin=10s", "--set", "evict-after=60000", "--set", "node-timeout=60000"]
    options = ["--ailment", "silence", "--calm", 1, "--rate", 600, *patient]
    result = drill("sick-replica", "--dir", tmp_path, *options)
    assert result.returncode == 1 and "BROKEN (sick machines): with silence, the node was" in result.stdout


def test_a_slow_promotion_fails_the_drill_and_leaves_evidence(tmp_path):
    result = drill("pause", "--set", "node-timeout=60000", "--set", "evict-after=60000", "--dir", tmp_path)
    assert result.returncode == 1
    assert "BROKEN (promotion)" in result.stdout
    assert {"timeline.txt", "history.txt", "events.jsonl"} <= {path.name for path in tmp_path.iterdir()}


def test_network_faults_ask_for_root():
    as_user = ["unshare", "--user"] if os.geteuid() == 0 else []
    result = subprocess.run([*as_user, QUORATE, "drill", "random"], capture_output=True, text=True)
    if result.stderr.startswith("unshare:"):
        pytest.skip("needs an ordinary user, or a user namespace")
    assert result.returncode == 1 and "needs root" in result.stderr and "--fault kill" in result.stderr


def test_a_folder_in_use_is_left_alone(tmp_path):
    (tmp_path / "notes").write_text("mine")
    result = drill("kill", "--dir", tmp_path)
    assert result.returncode == 1
    assert "is not empty" in result.stderr
    assert (tmp_path / "notes").read_text() == "mine"
