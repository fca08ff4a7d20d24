"""What the chart renders, and what it refuses. These need no API server."""

import os
import re
import subprocess
from pathlib import Path

import pytest
import yaml
from control_plane import CHART, helm
from harness import QUORATE, quorate, wait_until


def render(folder, **values):
    done = helm(folder, "template", "rides", CHART, "--no-hooks", values=values)
    assert done.returncode == 0, done.stderr
    return {each["kind"]: each for each in yaml.safe_load_all(done.stdout) if each}


def container(rendered):
    return rendered["spec"]["template"]["spec"]["containers"][0]


def test_the_chart_passes_lint_and_has_the_programs_version(folder):
    done = helm(folder, "lint", "--strict", CHART)
    assert done.returncode == 0, done.stdout
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == quorate("--version").stdout.split()[1]


@pytest.mark.parametrize(
    ("value", "error"),
    [
        ("shards=0", "/shards"),
        ("shards=many", "/shards"),
        ("shard=3", "'shard' not allowed"),
        ("replicas=9", "/replicas"),
        ("replicas=0,spares=0", "spares must be 1 or more"),
        ("nodes.memory=2GB", "/nodes/memory"),
        ("nodes.memory=2Mi", "nodes.memory must be 256Mi or more"),
        ("nodes.memory=32Gi", "nodes.disk must be"),
        ("nodes.graceSeconds=0", "/nodes/graceSeconds"),
        ("nodes.labels.tier=1", "/nodes/labels/tier"),
        ("nodes.settings.port=1", "the chart chooses port itself"),
        ("nodes.settings.zone=a", "the chart chooses zone itself"),
        ("gateways.settings.password-file=a", "the chart chooses password-file itself"),
        ("tls.clientCertificates=true", "needs tls.secret"),
        ("topology.from=node", "/topology/from"),
        ("topology.zoneLabel=", "needs a zoneLabel or a rackLabel"),
    ],
)
def test_a_bad_value_is_named(folder, value, error):
    done = helm(folder, "template", "rides", CHART, "--set", value)
    assert done.returncode != 0 and error in done.stderr


def test_the_longest_name_fits_every_object(folder):
    assert "at most 46" in helm(folder, "template", "a" * 39, CHART).stderr
    rendered = helm(folder, "template", "a" * 38, CHART, "--set", "shards=400").stdout
    assert 52 < max(map(len, re.findall(r"a{38}[-\w]*", rendered))) <= 63


def test_a_large_cluster_gets_every_node_and_its_settings_as_written(folder):
    settings = {"maxclients": 2_000_000, "log-first": False, "gather-time": 0, "evictable-keys": "$(POD) b:*"}
    rendered = render(folder, shards=180, spares=9, nodes={"settings": settings})
    assert rendered["StatefulSet"]["spec"]["replicas"] == 549
    assert len({word for word in container(rendered["Job"])["args"] if word.endswith(":7000")}) == 549
    wanted = {"--maxclients=2000000", "--log-first=no", "--gather-time=0", "--evictable-keys=$$(POD) b:*"}
    assert wanted <= set(container(rendered["StatefulSet"])["args"])


def test_the_guard_takes_no_word_of_a_node_that_is_in_no_cluster(make_cluster):
    cluster = make_cluster(1, 0, start=False)
    cluster.start()
    env = {"PATH": f"{Path(QUORATE).parent}:{os.environ['PATH']}"}
    guard = ["sh", CHART / "files/guard.sh", cluster.nodes[0].address, "0"]
    done = subprocess.run(guard, env=env, capture_output=True, text=True)
    assert done.returncode == 1 and "cannot say which nodes it needs" in done.stderr


def test_the_guard_takes_no_word_from_a_node_that_is_cut_off(make_cluster):
    cluster = make_cluster(1, 2)
    *others, alone = cluster.copies()
    cluster.kill(others)
    wait_until(lambda: "isolated" in [each["kind"] for each in alone.admin("STATUS")["problems"]])
    env = {**cluster.env, "PATH": f"{Path(QUORATE).parent}:{os.environ['PATH']}"}
    guard = ["sh", CHART / "files/guard.sh", alone.address, "9"]
    done = subprocess.run(guard, env=env, capture_output=True, text=True)
    assert done.returncode == 1 and "cannot say which nodes it needs" in done.stderr
