"""Finding where the requests go: quorate hotkeys, CLUSTER SLOT-STATS and the dashboard."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

from harness import key_slot

DASHBOARD = Path(__file__).parents[2] / "monitoring" / "dashboard.json"


def test_one_command_names_the_hottest_key_slot_and_shard(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    assert "No key has had a request" in cluster.run("hotkeys", cluster.address).stdout
    hot, quiet = cluster.key(1, "höt\x1b"), cluster.key(0)
    with cluster.primary(0).connect() as first, cluster.primary(1).connect() as second:
        first.pipeline(["SET", f"{quiet}{number}", 1] for number in range(300))
        second.pipeline([["GET", hot], ["GET", hot], ["INCR", hot]] * 1000)
    spots = json.loads(cluster.run("hotkeys", cluster.address, "--json", "--top", 2).stdout)
    text = cluster.run("hotkeys", cluster.address).stdout

    assert [spot["shard"] for spot in spots["shards"]] == [1, 0]
    assert [spot["slot"] for spot in spots["slots"]] == [key_slot(hot), key_slot(quiet)]
    top = spots["keys"][0]
    assert (top["key"], top["shard"]) == (hot, 1)
    assert top["share"] > 0.7
    assert top["reads"] > top["writes"] > 0
    assert "höt\\x1b" in text

    def ranked(shard, *order):
        return cluster.primary(shard).call("CLUSTER", "SLOT-STATS", "ORDERBY", *order)

    assert ranked(1, "commands", "LIMIT", 1) == [[key_slot(hot), ["key-count", 1, "commands", 3000]]]
    assert ranked(0, "KEY-COUNT")[0] == [key_slot(quiet), ["key-count", 300, "commands", 300]]
    assert [row[1][1] for row in ranked(0, "key-count", "ASC")] == [0] * 16
    assert ranked(0, "nonsense").code == ranked(0, "commands", "LIMIT", 0).code == "ERR"


def test_the_dashboard_asks_valid_queries_about_metrics_that_exist(make_cluster, folder):
    node = make_cluster(shards=1, replicas=0).primary()
    with urllib.request.urlopen(f"http://{node.address}/metrics") as page:
        served = set(re.findall(r"# TYPE (\w+)", page.read().decode()))
    queries = [
        target["expr"] for panel in json.loads(DASHBOARD.read_text())["panels"] for target in panel["targets"]
    ]
    assert set(re.findall(r"(quorate_\w+?)(?:_bucket)?\b", " ".join(queries))) <= served
    rules = [
        {"record": f"q{n}", "expr": query.replace("$__rate_interval", "1m")}
        for n, query in enumerate(queries)
    ]
    (folder / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", folder / "rules.yml"], check=True)
