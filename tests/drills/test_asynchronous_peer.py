"""The history check must pass a quiet Valkey or Redis cluster, and catch the same one after a pause."""

import shutil
import signal
import subprocess
import time

import pytest
from harness import QUORATE, wait_until
from redis import Redis, RedisError

SERVER = shutil.which("valkey-server") or shutil.which("redis-server")
SLOTS = [(0, 5460), (5461, 10922), (10923, 16383)]

pytestmark = pytest.mark.skipif(SERVER is None, reason="needs valkey-server or redis-server")


class Peer:
    def __init__(self, port, folder):
        self.port = port
        folder.mkdir()
        settings = f"--bind 127.0.0.1 --port {port} --cluster-enabled yes --logfile log"
        self.process = subprocess.Popen([SERVER, *settings.split()], cwd=folder)

    def call(self, *words):
        """The reply as text, or nothing if the server is not ready for the request."""
        try:
            return str(Redis(port=self.port, decode_responses=True).execute_command(*words))
        except RedisError:
            return ""


@pytest.fixture
def peers(ports, folder):
    """Three primaries with default settings, and a replica of the first."""
    first_port = ports.take(4)
    nodes = [Peer(first_port + index, folder / f"peer-{index}") for index in range(4)]
    try:
        wait_until(lambda: all(node.call("CLUSTER", "MEET", "127.0.0.1", first_port) for node in nodes))
        for node, (first, last) in zip(nodes, SLOTS, strict=False):
            assert node.call("CLUSTER", "ADDSLOTSRANGE", first, last)
        primary = nodes[0].call("CLUSTER", "MYID")
        wait_until(lambda: nodes[3].call("CLUSTER", "REPLICATE", primary))
        wait_until(lambda: "'connected'" in nodes[3].call("ROLE"))
        wait_until(lambda: all("cluster_state:ok" in node.call("CLUSTER", "INFO") for node in nodes))
        yield nodes
    finally:
        for node in nodes:
            node.process.kill()
            node.process.wait()


def observe(peer, folder, *options):
    command = [QUORATE, "drill", "observe", f"127.0.0.1:{peer.port}", "--dir", folder, *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def test_check_catches_writes_lost_after_a_pause(peers, folder):
    quiet = observe(peers[1], folder / "quiet", "--duration", "2")
    report = quiet.communicate()[0]
    assert quiet.returncode == 0, report

    drill = observe(peers[1], folder / "paused", "--duration", "300", "--clients", "8", "--rate", "1000")
    assert "load:" in drill.stdout.readline()
    time.sleep(2)
    peers[0].process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "master" in peers[3].call("ROLE"))
    time.sleep(2)
    peers[0].process.send_signal(signal.SIGCONT)
    wait_until(lambda: "slave" in peers[0].call("ROLE"))
    drill.send_signal(signal.SIGINT)
    report = drill.communicate()[0]
    print(report)
    assert drill.returncode == 1
    assert "BROKEN (linearizable keys)" in report or "BROKEN (acknowledged writes)" in report
