"""Plays every scenario of `quorate drill` on real processes. docs/drills.md says what each one expects."""

import os
import re
import subprocess

import pytest
from harness import QUORATE, quorate

HELP = quorate("drill", "--help").stdout
SCENARIOS = dict(re.findall(r"^  ([a-z-]+) +?([* ]) [a-z]", HELP.partition("Scenarios")[2], re.MULTILINE))

OPTIONS = {
    "calm": ["--duration", "2", "--rate", "20000"],
    "random": ["--duration", "20"],
    "havoc": ["--duration", "10"],
    "sick-replica": ["--ailment", "delay-20", "--ailment", "delay-200", "--ailment", "mtu-hole"],
    "sick-primary": ["--ailment", "delay-20", "--ailment", "delay-200", "--ailment", "blocked-tcp"],
    "retries": ["--workload", "once"],
}


def has_test_hosts():
    if os.geteuid() != 0 or not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        return False
    return subprocess.run(["unshare", "--net", "true"], capture_output=True, check=False).returncode == 0


def drill(*arguments, **options):
    return quorate("drill", *arguments, check=False, timeout=600, **options)


def test_help_lists_the_scenarios():
    assert SCENARIOS["pause"] == " "
    assert SCENARIOS["partition"] == "*"


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_promises_hold(scenario, tmp_path):
    if SCENARIOS[scenario] == "*" and not has_test_hosts():
        pytest.skip("needs root, for network namespaces and /dev/net/tun")
    options = OPTIONS.get(scenario, [])
    rate = [] if "--rate" in options else ["--rate", "1500"]
    result = drill(scenario, "--seed", "1", "--dir", tmp_path, *rate, *options)
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert "left out" not in result.stdout
    answered, fenced = re.search(r"Checked (\d+) answered requests \((\d+) with", result.stdout).groups()
    assert int(answered) > int(fenced) > 100


@pytest.mark.parametrize("scenario", ["quick-restart", "cold-start", "cold-start-damaged"])
def test_the_ring_keeps_what_was_acknowledged_from_memory(scenario, tmp_path):
    result = drill(scenario, "--set", "ack-after=memory", "--seed", "1", "--dir", tmp_path, "--rate", "1500")
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert int(re.search(r"Checked (\d+) answered requests", result.stdout)[1]) > 100


@pytest.mark.parametrize("scenario", ["rack-loss", "partition", "power-cut", "reshard-faults", "dead-shard"])
def test_clients_of_a_gateway_get_no_error(scenario, tmp_path):
    if SCENARIOS[scenario] == "*" and not has_test_hosts():
        pytest.skip("needs root, for network namespaces and /dev/net/tun")
    result = drill(scenario, "--gateway", "--seed", "1", "--dir", tmp_path, "--rate", "1000")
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
        pytest.skip("needs root, for network namespaces and /dev/net/tun")
    for seed in range(1, 13):
        options = ["--seed", seed, "--dir", tmp_path / str(seed), "--rate", 10_000, "--clients", 8]
        result = drill(scenario, *options, program=QUORATE + "_broken", env={"BROKEN_RULES": rules})
        print(result.stdout, result.stderr)
        if re.search(rf"BROKEN \(({promises})\)", result.stdout):
            assert result.returncode == 1
            return
    pytest.fail("no drill noticed")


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
