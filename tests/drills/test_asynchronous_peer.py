"""The history check must pass a quiet Valkey or Redis cluster, and catch the same one after a pause."""

import os
import shutil
import signal
import socket
import subprocess
import time

import pytest
import redis

QUORATE = os.environ.get("QUORATE", "build/quorate")
SERVER = shutil.which("valkey-server") or shutil.which("redis-server")
SLOTS = [(0, 5460), (5461, 10922), (10923, 16383)]

pytestmark = pytest.mark.skipif(SERVER is None, reason="needs valkey-server or redis-server")


def wait_until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while True:
        try:
            if condition():
                return
        except redis.RedisError:
            pass
        assert time.monotonic() < deadline
        time.sleep(0.1)


def free_ports(count):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


class Peer:
    def __init__(self, folder):
        self.port, self.bus = free_ports(2)
        folder.mkdir()
        settings = f"--bind 127.0.0.1 --port {self.port} --cluster-port {self.bus} --cluster-enabled yes"
        self.process = subprocess.Popen([SERVER, *settings.split(), "--logfile", "log"], cwd=folder)
        self.client = redis.Redis(port=self.port, socket_timeout=5, decode_responses=True)

    def cluster(self, *words):
        return self.client.execute_command("CLUSTER", *words)


@pytest.fixture
def peers(tmp_path):
    """Three primaries with default settings, and a replica of the first."""
    nodes = [Peer(tmp_path / f"peer-{index}") for index in range(4)]
    try:
        for node in nodes:
            wait_until(node.client.ping)
            node.cluster("MEET", "127.0.0.1", nodes[0].port, nodes[0].bus)
        for node, (first, last) in zip(nodes, SLOTS, strict=False):
            node.cluster("ADDSLOTSRANGE", first, last)
        wait_until(lambda: nodes[3].cluster("REPLICATE", nodes[0].cluster("MYID")))
        wait_until(lambda: nodes[3].client.info("replication").get("master_link_status") == "up")
        wait_until(lambda: all("cluster_state:ok" in node.cluster("INFO") for node in nodes))
        yield nodes
    finally:
        for node in nodes:
            node.process.kill()
            node.process.wait()


def observe(peer, folder, *options):
    command = [QUORATE, "drill", "observe", f"127.0.0.1:{peer.port}", "--dir", folder, *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def test_check_catches_writes_lost_after_a_pause(peers, tmp_path):
    quiet = observe(peers[1], tmp_path / "quiet", "--duration", "2")
    report = quiet.communicate()[0]
    assert quiet.returncode == 0, report

    drill = observe(peers[1], tmp_path / "paused", "--duration", "300", "--clients", "8", "--rate", "1000")
    assert "load:" in drill.stdout.readline()
    time.sleep(2)
    peers[0].process.send_signal(signal.SIGSTOP)
    wait_until(lambda: peers[3].client.info("replication")["role"] == "master")
    time.sleep(2)
    peers[0].process.send_signal(signal.SIGCONT)
    wait_until(lambda: peers[0].client.info("replication")["role"] == "slave")
    drill.send_signal(signal.SIGINT)
    report = drill.communicate()[0]
    print(report)
    assert drill.returncode == 1
    assert "BROKEN (linearizable keys)" in report or "BROKEN (acknowledged writes)" in report
