"""`quorate migrate --follow` into Quorate and out again, while its nodes fail. The audit's own reads judge the result."""

import contextlib
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from audit_load import spread_tags
from audit_nodes import QUORATE, Nodes, wait_for
from audit_sequence import Sequence, reference
from audit_wire import Client, ask


@contextlib.contextmanager
def writing(addresses, sequences):
    def write(sequence):
        with contextlib.closing(Client(addresses, 5)) as client:
            rng = random.Random()
            while not stop.wait(0.005):
                sequence.step(client, rng)

    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, sequence) for sequence in sequences]
        try:
            yield
        finally:
            stop.set()
    for writer in writers:
        writer.result()


def await_writes(sequences, count):
    due = [len(sequence.replies) + count for sequence in sequences]
    wait_for(lambda: all(len(s.replies) >= n for s, n in zip(sequences, due)), "writes", 120)


def contents(addresses, sequence):
    with contextlib.closing(Client(addresses, 30)) as client:
        return sequence.contents(client.insist)


@pytest.mark.parametrize("inwards", [True, False])
def test_a_cut_over_after_failovers_has_every_acknowledged_write(folder, ports, inwards):
    port, log = ports.take(8), folder / "migrate.log"
    sequences, redis = [Sequence(tag, 2) for tag in spread_tags(4)], [f"127.0.0.1:{port}"]
    with reference(folder, port), Nodes(folder / "audit", port + 2, 2, 0) as nodes:
        ask(redis[0], "CONFIG", "SET", "repl-diskless-sync-delay", 0)
        source, target = (redis, nodes.addresses) if inwards else (nodes.addresses, redis)
        command = [QUORATE, "migrate", "--from", source[0], "--to", target[0], "--follow"]
        with contextlib.ExitStack() as running:
            with writing(source, sequences):
                await_writes(sequences, 100)
                output = running.enter_context(open(log, "w"))
                mover = running.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
                running.callback(mover.kill)
                wait_for(lambda: "To " in log.read_text(), "start of the copy", 60)
                for node in [node for node in nodes.settle()["nodes"] if node["role"] == "primary"]:
                    nodes.stop(signal.SIGKILL, node["address"])
                    await_writes(sequences, 30)
                    nodes.start(node["address"])
                    nodes.settle()
                wait_for(lambda: "Ready" in log.read_text(), "readiness", 120)
                await_writes(sequences, 30)
            mover.send_signal(signal.SIGINT)
            assert mover.wait(120) == 0, log.read_text()
        with reference(folder, port + 1) as model:
            for sequence in sequences:
                assert not list(sequence.check(model, contents(target, sequence), float("inf")))
            # Planted: the last transaction did not arrive.
            with contextlib.closing(Client(target, 30)) as client:
                client.insist([("DECR", sequence.counter)])
            assert list(sequence.check(model, contents(target, sequence), float("inf")))
