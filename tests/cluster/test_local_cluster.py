"""quorate up, down and create."""

import json
import os
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import QUORATE, Connection, quorate, wait_until
from redis.cluster import RedisCluster


@pytest.fixture
def port(ports):
    return ports.take(10)


@pytest.fixture
def home(folder):
    return folder / "my cluster"


def up_one_shard(home, port, *options, check=True):
    return quorate("up", "--shards", 1, "--port", port, "--dir", home, "--detach", *options, check=check)


def nodes(home):
    return json.loads((home / "nodes.json").read_text())


def answers(port):
    try:
        with Connection("127.0.0.1", port, timeout=1) as connection:
            return connection.call("PING") == "PONG"
    except OSError:
        return False


def test_up_serves_at_once_and_comes_back_after_down(home, port):
    assert f"redis-cli -c -p {port}" in quorate("up", "--port", port, "--dir", home, "--detach").stdout
    first = nodes(home)
    assert [node["port"] for node in first] == list(range(port, port + 9))
    assert all(set(node) == {"id", "host", "port", "rack", "pid", "dir"} for node in first)
    assert len({node["rack"] for node in first}) == 3
    client = RedisCluster(host="127.0.0.1", port=port)
    assert all(client.set(f"trip:{number}", number) for number in range(200))

    assert "Stopped 9 of 9" in quorate("down", "--dir", home).stdout
    assert not any(answers(node["port"]) for node in first)
    assert "--shards 3" in quorate("up", "--dir", home, "--shards", 4, check=False).stderr

    quorate("up", "--dir", home, "--detach")
    assert [node["id"] for node in nodes(home)] == [node["id"] for node in first]
    client = RedisCluster(host="127.0.0.1", port=port)
    assert all(int(client.get(f"trip:{number}")) == number for number in range(200))


def test_up_starts_a_standby_again(make_cluster, home, port):
    up_one_shard(home, port)
    quorate("standby", f"127.0.0.1:{port}", "--of", make_cluster(shards=1, replicas=0).address)
    quorate("down", "--dir", home)
    assert quorate("up", "--dir", home, "--detach", check=False).returncode == 0


def test_up_spreads_each_shard_over_its_zones(home, port):
    for options in ("--zones", 3, "--racks", 2, "--shards", 2, "--port", port), ():
        quorate("up", "--dir", home, "--detach", *options)
        status = json.loads(quorate("status", f"127.0.0.1:{port}", "--json").stdout)
        assert len({node["rack"] for node in status["nodes"]}) == 6
        assert len({(node["shard"], node["zone"]) for node in status["nodes"]}) == 6
        quorate("down", "--dir", home)


def test_down_stops_paused_nodes_and_those_restarted_by_hand(home, port):
    up_one_shard(home, port)
    first, second, _ = nodes(home)
    os.kill(first["pid"], signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{first['pid']}/fd/0").exists() and not answers(port))
    command = [QUORATE, "node", "--dir", first["dir"], "--port", str(port), "--join", f"127.0.0.1:{port + 1}"]
    by_hand = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    wait_until(lambda: answers(port))
    os.kill(second["pid"], signal.SIGSTOP)

    assert "Stopped 3 of 3" in quorate("down", "--dir", home).stdout
    assert by_hand.wait(10) == 0
    assert "Stopped 0 of 3" in quorate("down", "--dir", home).stdout


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL, "down"])
def test_nodes_end_with_a_foreground_up(home, port, stop):
    command = [QUORATE, "up", "--shards", "1", "--port", str(port), "--dir", str(home)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        assert up.stdout.readline().startswith("Ready")
        assert "another quorate up" in quorate("up", "--dir", home, check=False).stderr
        if stop == "down":
            quorate("down", "--dir", home)
        else:
            up.send_signal(stop)
        assert up.wait(60) == (-stop if stop == signal.SIGKILL else 0)
    wait_until(lambda: not any(answers(port + index) for index in range(3)))


def test_supervisor_restarts_crashed_and_frozen_nodes(home, port):
    up_one_shard(home, port, "--supervise")
    for index, fault in enumerate([signal.SIGKILL, signal.SIGSTOP]):
        old = nodes(home)[index]
        os.kill(old["pid"], fault)
        wait_until(lambda: nodes(home)[index]["pid"] != old["pid"] and answers(old["port"]))  # noqa: B023
    quorate("down", "--dir", home)
    assert not any(answers(port + index) for index in range(3))


def test_supervisor_restarts_a_frozen_node_after_the_password_has_changed(folder, home, port):
    password = folder / "password"
    password.write_text("old")
    up_one_shard(home, port, "--supervise", f"--set=password-file={password}")
    password.write_text("new")
    quorate("reload", f"127.0.0.1:{port}", env={"QUORATE_PASSWORD": "old"})
    for fault in signal.SIGKILL, signal.SIGSTOP:
        old = nodes(home)[1]
        os.kill(old["pid"], fault)
        wait_until(lambda old=old: nodes(home)[1]["pid"] != old["pid"])
        quorate("wait", f"127.0.0.1:{old['port']}", env={"QUORATE_PASSWORD": "new"})
    quorate("down", "--dir", home, env={"QUORATE_PASSWORD": "new"})


def test_a_failed_start_says_why_and_leaves_nothing_running(home, port):
    with socket.create_server(("127.0.0.1", port + 1)):
        failed = up_one_shard(home, port, check=False)
    assert failed.returncode == 1 and "in use" in failed.stderr
    assert not answers(port)
    typo = quorate("up", "--port", port, "--dir", home, "--set", "node-timeot=500", check=False)
    assert typo.returncode == 1 and "node-timeot" in typo.stderr
    up_one_shard(home, port)


def test_tools_read_the_password_from_a_file_or_the_environment(folder, home, port):
    (folder / "password").write_bytes(b"\xef\xbb\xbfcorrect horse battery \r\n")
    up_one_shard(home, port, f"--set=password-file={folder}/password")
    address = f"127.0.0.1:{port}"
    assert "QUORATE_PASSWORD" in quorate("status", address, check=False).stderr
    assert "WRONGPASS" in quorate("status", address, check=False, env={"QUORATE_PASSWORD": "no"}).stderr
    quorate("status", address, "--password-file", folder / "password")
    quorate(
        "bench", address, "--keys", 100, "--duration", 0.2, env={"QUORATE_PASSWORD": "correct horse battery"}
    )


def test_tools_speak_tls(folder, home, port):
    def certificate(name):
        request = (
            "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        )
        files = ["-keyout", folder / f"{name}.key", "-out", folder / f"{name}.crt"]
        subprocess.run([*request.split(), *files], check=True, capture_output=True)
        return folder / f"{name}.crt"

    ours, other = certificate("ours"), certificate("other")
    settings = ["tls=all", f"tls-cert-file={ours}", f"tls-key-file={folder}/ours.key", f"tls-ca-file={ours}"]
    up_one_shard(home, port, *(f"--set={item}" for item in settings))
    address = f"127.0.0.1:{port}"
    assert "TLS" in quorate("status", address, "--tls-ca-file", other, check=False).stderr
    load = "--keys 100 --duration 0.5 --value-size 100000 --pipeline 4 --connections 4 --timeout 30".split()
    report = json.loads(quorate("bench", address, "--tls-ca-file", ours, "--json", *load).stdout)
    assert report["operations"] > 0 and report["errors"] == 0


def test_create_takes_names_and_refuses_bad_lists(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    cluster.start()
    first, second, third = (f"localhost:{node.port}" for node in cluster.nodes)
    assert "same node" in quorate("create", first, second, cluster.nodes[0].address, check=False).stderr
    assert quorate("create", first, second, check=False).returncode == 1
    assert "no cluster yet" in quorate("status", first).stdout
    quorate("create", first, second, third)
    assert cluster.call("SET", "key", "value") == "OK"
    assert "already in a cluster" in quorate("create", first, second, third, check=False).stderr


def test_create_if_absent_can_be_repeated_and_never_forms_a_second_cluster(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    cluster.start()
    emptied, away, member = cluster.nodes
    command = ["create", "--if-absent", *(node.address for node in cluster.nodes)]
    assert "every slot is served" in quorate(*command).stdout
    assert "nothing was changed" in quorate(*command).stdout

    cluster.kill()
    emptied.wipe()
    emptied.seeds = []
    emptied.start()
    assert quorate(*command, "--timeout", 1, check=False).returncode == 1
    member.start()
    assert "nothing was changed" in quorate(*command).stdout
    assert emptied.admin("NODE")["cluster"] is None and not away.running


def test_create_waits_for_a_first_node_that_is_slow_to_answer(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    cluster.start()
    first, *others = cluster.nodes

    class SlowToCreate(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", first.port)) as node:
                across = {node: self.request, self.request: node}
                while data := (source := select.select(list(across), [], [])[0][0]).recv(65536):
                    across[source].sendall(data)
                    time.sleep(11 if b"CREATE" in data else 0)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), SlowToCreate) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        try:
            quorate("create", f"127.0.0.1:{relay.server_address[1]}", *(node.address for node in others))
        finally:
            relay.shutdown()
    assert cluster.call("SET", "key", "value") == "OK"


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("up --shards 0", "--shards"),
        ("up --shards 1 --replicas 1", "three nodes"),
        ("up --port 55535", "bus ports"),
        ("up --set nonsense", "NAME=VALUE"),
        ("down", "holds no cluster"),
    ],
)
def test_bad_arguments_get_a_clear_error(home, arguments, complaint):
    failed = quorate(*arguments.split(), "--dir", home, check=False)
    assert failed.returncode != 0 and complaint in failed.stderr
