"""`quorate drill observe` checks a cluster that someone else started and breaks."""

import contextlib
import signal
import subprocess

from harness import QUORATE, wait_until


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


def test_a_connection_that_finds_no_seat_loses_no_write(make_cluster, folder):
    cluster = make_cluster(shards=1, maxclients=100)
    full = cluster.replicas(0)[0]
    with contextlib.ExitStack() as seats:
        while seats.enter_context(full.connect()).call("ECHO", "seat") == "seat":
            pass
        cluster.run("drill", "observe", cluster.primary().address, "--duration", 3, "--dir", folder / "drill")
    assert int(wait_until(lambda: full.info("stats"))["rejected_connections"]) > 1
