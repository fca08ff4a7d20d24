"""The Debian package's files run a cluster as its systemd unit would, through a rolling restart under load."""

import configparser
import contextlib
import os
import shlex
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness import QUORATE, Bench, quorate

PACKAGING = Path(__file__).parents[2] / "packaging"


class Unit:
    """One instance of quorate@.service, with every absolute path moved under `root`."""

    def __init__(self, root, port):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(root / "usr/lib/systemd/system/quorate@.service")
        self.service = unit["Service"]
        words = self.service["ExecStart"].replace("%i", str(port)).replace('"', "").split()
        self.command = [f"{root}{word}" if word.startswith("/") else word for word in words]
        self.address = f"127.0.0.1:{port}"
        self.notify_path = root / f"notify-{port}"
        self.env = {"QUORATE_RACK": f"r{port}", "QUORATE_HOST": f"m{port}", "WATCHDOG_USEC": "400000"}

    def start(self):
        self.notify_path.unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.bind(str(self.notify_path))
            manager.settimeout(60)
            environment = os.environ | self.env | {"NOTIFY_SOCKET": str(self.notify_path)}
            self.process = subprocess.Popen(self.command, env=environment)
            assert [manager.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]

    def stop(self, patience=60):
        """Returns whether ExecStop ended the node in time, with no need for KillSignal."""
        command = shlex.split(self.service["ExecStop"].lstrip("-").replace("$$", "$"))
        with subprocess.Popen(command, env=os.environ | {"MAINPID": str(self.process.pid)}) as stopper:
            try:
                in_time = self.process.wait(patience) == 0
            except subprocess.TimeoutExpired:
                in_time = False
                assert stopper.poll() is None
                self.process.send_signal(signal.Signals[self.service["KillSignal"]])
            assert self.process.wait(60) == 0 and stopper.wait(60) == 0
        return in_time


@pytest.mark.slow
def test_the_package_runs_a_cluster_through_a_rolling_restart(folder, ports):
    package = subprocess.check_output([PACKAGING / "build-deb", QUORATE, folder], text=True).strip()
    root = folder / "root"
    subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
    assert (root / "usr/share/doc/quorate/docs/operations.md").exists()

    first = ports.take(3)
    units = [Unit(root, first + index) for index in range(3)]
    addresses = [unit.address for unit in units]
    with contextlib.ExitStack() as cleanup:
        for unit in units:
            cleanup.callback(lambda unit=unit: hasattr(unit, "process") and unit.process.kill())
            unit.start()
        early = quorate("wait", addresses[0], "--timeout", 1, check=False)
        assert early.returncode == 1 and "in no cluster yet" in early.stderr
        quorate("create", "--replicas", 2, *addresses)

        bench = cleanup.enter_context(contextlib.closing(Bench(addresses, folder)))
        bench.wait_running()
        for unit in units:
            assert unit.stop()
            unit.start()
            quorate("wait", unit.address)
        bench.wait_served()
        bench.finish()
        assert units[0].stop()
        assert not units[1].stop(patience=1)  # Its shard needs it.


def test_the_gateways_unit_starts_with_the_packaged_options(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(PACKAGING / "quorate-gateway.service")
    options = (PACKAGING / "gateway.env").read_text().partition('OPTIONS="')[2].partition('"')[0]
    options = options.replace("6379", str(cluster.take_port())).replace("127.0.0.1:7000", cluster.address)
    line = (
        unit["Service"]["ExecStart"].replace("$OPTIONS", options).replace("/run/quorate-gateway", str(folder))
    )
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(folder / "notify"))
        manager.settimeout(60)
        environment = os.environ | {"NOTIFY_SOCKET": str(folder / "notify"), "WATCHDOG_USEC": "400000"}
        with subprocess.Popen([QUORATE, *line.split()[1:]], env=environment) as gateway:
            try:
                assert [manager.recv(99) for _ in range(2)] == [b"READY=1", b"WATCHDOG=1"]
                with socket.socket(socket.AF_UNIX) as client:
                    client.connect(str(folder / "socket"))
                    client.sendall(b"INCR k\r\n")
                    assert client.recv(99) == b":1\r\n"
            finally:
                gateway.terminate()
    assert gateway.returncode == 0
