"""Health checks, metrics and alerts, judged by Prometheus's own tools and by the Redis exporter."""

import base64
import http.client
import json
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_until
from prometheus_client.parser import text_string_to_metric_families

ROOT = Path(__file__).parents[2]
ALERTS = ROOT / "monitoring" / "alerts.yml"
MANUAL = (ROOT / "docs" / "monitoring.md").read_text()


def get(port, path, login=None, method="GET", **headers):
    """The status and the body."""
    if login:
        headers["Authorization"] = "Basic " + base64.b64encode(login.encode()).decode()
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def scrape(port):
    """Values by name, or by name and the values of the labels."""
    return {
        (sample.name, *sample.labels.values()) if sample.labels else sample.name: sample.value
        for family in text_string_to_metric_families(get(port, "/metrics")[1])
        for sample in family.samples
    }


def promtool(*arguments, input=None):
    result = subprocess.run(["promtool", *arguments], input=input, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_a_node_is_ready_only_while_it_is_in_sync(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    cluster.start()
    port = cluster.nodes[0].port
    assert get(port, "/live") == (200, "live\n")
    assert get(port, "/ready") == (503, "in no cluster\n")
    assert "quorate_primary 0" in get(port, "/metrics")[1]
    cluster.create(1, 2)
    assert get(port, "/ready") == (200, "ready\n")

    replica = cluster.replicas()[0]
    cluster.kill()
    replica.start()
    assert get(replica.port, "/live")[0] == 200
    assert get(replica.port, "/ready") == (503, "not in sync\n")


def test_metrics_follow_traffic_and_a_failover(make_cluster):
    cluster = make_cluster(shards=1)
    primary = cluster.primary()
    for _ in range(10):
        cluster.call("INCR", "count")
    primary.call("EVAL", r"return redis.error_reply('A\"\\\255 odd code')", 0)
    before = scrape(primary.port)
    assert before["quorate_commands_total", "incr"] == 10
    assert before["quorate_confirmation_wait_seconds_bucket", "+Inf"] >= 10
    assert before["quorate_shard_in_sync_copies", "0"] == 3
    assert (before["quorate_keys"], before["quorate_shards", "ok"]) == (1, 1)
    promtool("check", "metrics", input=get(primary.port, "/metrics")[1])

    primary.kill()
    heir = cluster.wait_for_heir(0, primary)
    cluster.call("INCR", "count")
    after = wait_until(lambda: (now := scrape(heir.port))["quorate_take_overs_total"] and now, "the count")
    assert (after["quorate_primary"], after["quorate_shard_in_sync_copies", "0"]) == (1, 2)
    assert (after["quorate_shards", "short"], after["quorate_nodes", "failed"]) == (1, 1)

    served = set(re.findall(r"# TYPE quorate_(\w+)", get(heir.port, "/metrics")[1]))
    assert served == set(re.findall(r"`([a-z_]+)(?:\{[\w,]+\})?`", MANUAL.split("<!-- metrics -->")[1]))
    used = re.findall(r"(?<!:)quorate_(\w+?)(?:_bucket)?\b", ALERTS.read_text())
    of_gateway = re.findall(r"# TYPE quorate_(\w+)", cluster.add_gateway().http("/metrics"))
    assert set(used) <= served | set(of_gateway)


def test_status_metrics_and_events_name_a_slow_machine_until_it_is_well(make_cluster, load):
    cluster = make_cluster(shards=1, node_timeout="60s")
    traffic = load(cluster)
    primary, slow, _ = cluster.copies()
    named = lambda: [key[1:4] for key in scrape(primary.port) if key[0] == "quorate_slow_copy"]  # noqa: E731

    def limp():
        slow.pause()
        time.sleep(0.3)
        slow.resume()
        return (slow.address, slow.rack, slow.rack) in named()

    wait_until(limp, "the slow replica to be dropped")
    slow.pause()
    problems = [problem for problem in primary.admin("STATUS")["problems"] if problem["kind"] == "slow"]
    assert [problem["node"] for problem in problems] == [slow.id]
    assert f"on host {slow.rack}" in problems[0]["text"] and "another replica" in problems[0]["text"]
    assert any(
        f"host {slow.rack}" in event["text"] for event in primary.admin("EVENTS") if event["kind"] == "evict"
    )

    slow.resume()
    wait_until(lambda: slow in cluster.copies() and not named(), "its return")
    assert traffic.finish()["errors"] == 0


def test_http_follows_the_rules_for_clients(make_cluster, folder):
    (folder / "users").write_text("user scraper on >look +info\nuser former off >gone +@all\n")
    env = {"QUORATE_PASSWORD": "open:sesame"}
    port = make_cluster(shards=1, replicas=0, env=env, acl_file=folder / "users").primary().port
    for path in ["/", "/main.js", "/metrics", "/status", "/events"]:
        for login in [None, "default:wrong", "nobody:open:sesame", "former:gone", "no colon"]:
            assert get(port, path, login)[0] == 401
        assert get(port, path, "default:open:sesame")[0] == get(port, path, ":open:sesame")[0] == 200
        assert get(port, path, "scraper:look")[0] == (200 if path == "/metrics" else 403)
    assert get(port, "/live")[0] == get(port, "/ready")[0] == 200


def test_bad_requests_get_errors_and_run_no_commands(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()

    def raw(*pieces):
        with socket.create_connection(("127.0.0.1", node.port), timeout=30) as client:
            for piece in pieces:
                client.sendall(piece)
                node.call("PING")
            return client.makefile("rb").read()

    assert raw(b"GET /li", b"ve HTTP/1.0\r\nA:", b"\r\n\r\nSET k v\r\n", b"SET k v\r\n").endswith(b"live\n")
    assert raw(b"HEAD /metrics HTTP/1.1\r\n\r\n").endswith(b"close\r\n\r\n")
    assert raw(b"GET / HTTP/1.1\r\nSET k v\r\n\r\n").startswith(b"HTTP/1.1 400")
    assert raw(b"GET / HTTP/1.1\r\nA: " + b"a" * 20000).startswith(b"HTTP/1.1 400")
    assert raw(b"GET /key\r\nQUIT\r\n") == b"$-1\r\n+OK\r\n"
    assert node.call("DBSIZE") == 0
    assert get(node.port, "/../node-id")[0] == get(node.port, "/events?node=" + "0" * 40)[0] == 404
    assert get(node.port, "/events?since_us=soon")[0] == 400
    assert get(node.port, "/status", Host="elsewhere.example:80")[0] == 403
    assert (
        get(node.port, "/status", Host="localhost")[0] == get(node.port, "/status", Host="[::1]:1")[0] == 200
    )


def test_a_node_relays_a_peers_events_or_says_that_it_cannot(make_cluster):
    cluster = make_cluster(shards=1)
    primary, replica, other = cluster.copies()
    cluster.call("SET", "k", "v")
    cluster.call("SET", "k", "w")

    def kinds():
        return [event["kind"] for event in json.loads(get(replica.port, f"/events?node={primary.id}")[1])]

    assert wait_until(lambda: kinds().count("first-write"), "the event") == 1
    for silence in (other.pause, other.kill):
        silence()
        assert get(replica.port, f"/events?node={other.id}")[0] == 503


def test_the_redis_exporter_reads_a_node(make_cluster, ports):
    cluster, port = make_cluster(shards=1), ports.take()
    cluster.call("SET", "k", "v", "EX", 1000)
    command = [
        "prometheus-redis-exporter",
        "-redis.addr",
        cluster.primary().address,
        "-web.listen-address",
        f"127.0.0.1:{port}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as exporter:
        try:
            seen = wait_until(lambda: scrape(port), "the exporter")
        finally:
            exporter.kill()
        assert "level=error" not in exporter.stderr.read()
    assert (seen["redis_up"], seen["redis_connected_slaves"], seen["redis_cluster_state"]) == (1, 2, 1)
    assert seen["redis_db_keys_expiring", "db0"] == seen["redis_commands_total", "set"] == 1
    assert {"redis_slowlog_length", "redis_memory_used_bytes", "redis_config_maxmemory"} <= set(seen)


# For each alert: series with which it must stay quiet, and the changes to them with which it must fire.
CASES = {
    "SlotsUnavailable": (
        {f'shards{{state="down",instance="{n}"}}': f"{9 * (n == 0)}x60" for n in range(3)},
        {'shards{state="down",instance="1"}': "1x60"},
    ),
    "ClusterDown": (
        {'up{instance="0"}': "1x58 0 0", 'up{instance="1"}': "1x60"},
        {'up{instance="1"}': "1x58 0 0"},
    ),
    "VotersScarce": (
        {"roll_seats": "3x60", 'roll_seated{instance="0"}': "1x60", 'roll_seated{instance="1"}': "1x60"},
        {'roll_seated{instance="1"}': "0x60"},
    ),
    "ShardsShort": ({'shards{state="short"}': "0x55 9x5"}, {'shards{state="short"}': "1x60"}),
    "MachineSlow": ({'slow_copy{host="a"}': "_x58 1 1"}, {'slow_copy{host="a"}': "1x60"}),
    "FailsRecurring": ({"fails_declared_total": "0x40 75x20"}, {"fails_declared_total": "0+1x60"}),
    "WritesInDoubt": ({"requests_in_doubt_total": "5x60"}, {"requests_in_doubt_total": "0x57 1x3"}),
    "NodeDown": ({"up": "1x59 0", 'up{instance="1"}': "1x60"}, {"up": "0x60"}),
    "NodeProblem": ({'problem{kind="clients"}': "_x60 1"}, {'problem{kind="clients"}': "1x60"}),
    "DiskFailing": (
        {"disk_failing": "0x60", 'snapshots_total{outcome="failed"}': "1x60"},
        {'snapshots_total{outcome="failed"}': "0+1x60"},
    ),
    "DiskLow": ({"memory_data_bytes": "1e9x60", "disk_free_bytes": "3e9x60"}, {"disk_free_bytes": "2e9x60"}),
    "MemoryHigh": (
        {"memory_data_bytes": "90x60", "memory_limit_bytes": "0x60"},
        {"memory_limit_bytes": "100x60"},
    ),
    "OutOfMemory": ({'errors_total{code="ERR"}': "0+9x60"}, {'errors_total{code="OOM"}': "0+1x60"}),
    "Shedding": ({'requests_shed_total{user="a"}': "9x60"}, {'requests_shed_total{user="b"}': "_x59 9 9"}),
    "ConfirmationSlow": (
        {f'confirmation_wait_seconds_bucket{{le="{le}"}}': "0+100x60" for le in ("0.01", "1", "+Inf")},
        {'confirmation_wait_seconds_bucket{le="0.01"}': "0+90x60"},
    ),
    "ClientsNearLimit": ({"clients": "80x60", "clients_limit": "100x60"}, {"clients": "95x60"}),
    "PeersRejected": (
        {'peer_rejections_total{kind="link"}': "0+1x60"},
        {'peer_rejections_total{kind="link"}': "0+999x60"},
    ),
    "StandbyBehind": ({"standby_lag_seconds": "0.1x60"}, {"standby_lag_seconds": "3x60"}),
    "GatewayFailing": (
        {'gateway_requests_failed_total{outcome="refused"}': "5x60"},
        {'gateway_requests_failed_total{outcome="in-doubt"}': "0x57 1x3"},
    ),
    "GatewayShedding": ({"gateway_requests_shed_total": "9x60"}, {"gateway_requests_shed_total": "0+9x60"}),
    "GatewayAdrift": ({"gateway_ready": "1x59 0"}, {"gateway_ready": "0x60"}),
}


@pytest.mark.slow
def test_each_alert_fires_when_it_should_and_is_explained(tmp_path):
    names = re.findall(r"alert: Quorate(\w+)", ALERTS.read_text())
    assert names == list(CASES) == re.findall(r"^\| `Quorate(\w+)`", MANUAL, re.MULTILINE)

    def selector(series):
        name, _, labels = series.rstrip("}").partition("{")
        return f'{"" if name == "up" else "quorate_"}{name}{{job="quorate",{labels}}}'

    def case(series, firing):
        check = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "60m"}
        check["exp_samples"] = [{"labels": f'{{alertname="Quorate{name}"}}', "value": 1} for name in firing]
        inputs = [{"series": selector(name), "values": values} for name, values in series.items()]
        return {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}

    tests = [
        test
        for name, (quiet, changes) in CASES.items()
        for test in (case(quiet, []), case(quiet | changes, [name]))
    ]
    tests.append(case({"up": "1x50 stale"}, ["ClusterDown"]))  # No pod runs, so the job has no target.
    tests.append(
        case({"up": "1x60", 'shards{state="ok"}': "1x50 0x10"}, ["ClusterDown"])
    )  # All came back empty.
    for count in "requests_shed_total", "gateway_requests_shed_total":  # One scrape was missed.
        tests.append(case({"up": "1x57 0 1 1", count: "9x57 stale 9 9"}, []))
    (tmp_path / "tests.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": tests}))
    promtool("check", "rules", ALERTS)
    promtool("test", "rules", tmp_path / "tests.yml")


def test_a_slow_command_in_a_run_of_brief_ones_takes_the_blame(make_cluster):
    node = make_cluster(shards=1, replicas=0, slowlog_log_slower_than=200).primary()
    with node.connect() as client:
        client.call("SETRANGE", "{k}large", 32 << 20, "x")
        client.pipeline([("GET", "{k}large" if n == 3 else "{k}absent") for n in range(20)])
    assert ["GET", "{k}large"] in [entry[3] for entry in node.call("SLOWLOG", "GET", 100)]
    assert node.call("LATENCY", "HISTOGRAM", "get")[1][:2] == ["calls", 20]
