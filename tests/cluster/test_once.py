"""A write that is sent again under ONCE takes effect once, whatever happened to its first reply."""

import signal
import subprocess
import sys
from pathlib import Path

from harness import wait_until

FARE_HOLD = Path(__file__).parents[2] / "examples" / "fare_hold.py"


def test_a_retry_after_a_lost_reply_and_a_failover_gets_the_first_reply(make_cluster):
    cluster = make_cluster(shards=1)
    charge = ("ONCE", "{rider}:token", 600_000, "INCRBY", "{rider}:charged", 250)
    old = cluster.primary()
    with old.connect() as lost:
        lost.send(charge)
        wait_until(lambda: cluster.call("GET", "{rider}:charged") == "250", "the charge to commit")
        old.kill()

    assert cluster.call(*charge) == 250
    assert cluster.call(*charge[:-1], 300).code == "ERR"
    old.start()
    cluster.wait_healthy()
    cluster.kill()
    cluster.start()
    cluster.wait_healthy()  # Until the shard serves, a repeat is rightly in doubt.
    assert cluster.call(*charge) == 250
    assert cluster.call("GET", "{rider}:charged") == "250"


def test_the_fare_hold_example_charges_once_through_a_crash_and_a_pause(make_cluster):
    cluster = make_cluster(shards=1)
    command = [sys.executable, FARE_HOLD, cluster.address, "--holds", "100000000", "--rider", "r"]

    def wait_for_more_holds():
        before = cluster.call("HLEN", "{rider:r}:holds")
        wait_until(
            lambda: client.poll() or cluster.call("HLEN", "{rider:r}:holds") > before + 20, "more holds"
        )

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            for fault, repair in (("kill", "start"), ("pause", "resume")):
                wait_for_more_holds()
                old = cluster.primary()
                getattr(old, fault)()
                cluster.wait_for_heir(0, old)
                wait_for_more_holds()
                getattr(old, repair)()
                cluster.wait_healthy()
            client.send_signal(signal.SIGINT)
            said = client.communicate(timeout=90)[0]
        finally:
            client.kill()
    holds = cluster.call("HLEN", "{rider:r}:holds")
    assert said == f"{holds} holds, each charged once.\n"
    assert int(cluster.call("GET", "{rider:r}:balance")) == 250 * (100_000_000 - holds)
