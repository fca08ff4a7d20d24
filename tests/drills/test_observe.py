"""`quorate drill observe` checks a cluster that someone else started and breaks."""

import signal
import subprocess

from harness import QUORATE


def test_observes_a_failover_from_outside(cluster, folder):
    primary = cluster.primary(0)
    command = [QUORATE, "drill", "observe", primary.address, "--duration", "300", "--dir", folder / "drill"]
    drill = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        assert "load:" in drill.stdout.readline()
        primary.kill()
        cluster.wait_for_heir(0, primary)
    finally:
        drill.send_signal(signal.SIGINT)
    report = drill.communicate()[0]
    assert drill.returncode == 0, report
    assert "took over" in report
