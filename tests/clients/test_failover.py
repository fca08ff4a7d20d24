"""Stock clients, tuned as the manual says, get through a primary's failure. bench/clients times it."""

import contextlib
import os
import time

import pytest
from application import COMMANDS, FAULTS, Writer, inflict, private_network
from harness import wait_until


@pytest.mark.parametrize("fault", FAULTS)
def test_each_client_writes_again_and_no_write_is_lost_or_repeated(make_cluster, fault):
    if fault == "silent loss" and os.geteuid() != 0:
        pytest.skip("dropping packets needs root")
    with contextlib.ExitStack() as cleanup:
        if fault == "silent loss":
            cleanup.enter_context(private_network())
        cluster = make_cluster()
        old, ports = cluster.primary(0), [node.port for node in cluster.nodes]
        writers = [
            cleanup.enter_context(contextlib.closing(Writer(client, "tuned", cluster.key(0, client), ports)))
            for client in COMMANDS
        ]
        wait_until(lambda: all(writer.wrote_since(0) for writer in writers), writers)

        inflict(fault, old.pid, old.port)
        struck = time.monotonic()
        wait_until(lambda: all(writer.wrote_since(struck) for writer in writers), writers)
        for writer in writers:
            writer.close()
            assert not writer.lost_any() and writer.repeats() == 0, writer
            assert int(cluster.call("GET", writer.key)) >= writer.acknowledged[-1][1], writer
