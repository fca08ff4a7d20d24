"""Through a gateway, stock clients and job queues on their default settings do not notice a rack's failure."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

import pytest
from application import FAULTS, GATEWAY_COMMANDS, PROGRAMS, Writer, inflict, private_network
from harness import wait_until
from harness.process import Process

QUEUES = Path(__file__).parent / "queues"
# As `work`, each prints `ok NUMBER` for every job that it runs. As `queue`, it does so for every job that it adds.
QUEUE_COMMANDS = {
    "celery": [PROGRAMS / "python", QUEUES / "celery_jobs.py"],
    "sidekiq": ["ruby", QUEUES / "sidekiq_jobs.rb"],
    "bullmq": ["node", QUEUES / "bullmq_jobs.js"],
}


@pytest.fixture
def network(fault):
    if fault == "silent loss" and os.geteuid() != 0:
        pytest.skip("dropping packets needs root")
    with private_network() if fault == "silent loss" else contextlib.nullcontext():
        yield


def strike_rack(cluster, shard, fault):
    for node in cluster.rack(cluster.primary(shard).rack):
        inflict(fault, node.pid, node.port)


@pytest.mark.parametrize("fault", FAULTS)
def test_no_client_sees_an_error_or_repeats_a_write(network, make_cluster, fault):
    cluster = make_cluster()
    gateway = cluster.add_gateway()
    with contextlib.ExitStack() as cleanup:
        writers = [
            cleanup.enter_context(
                contextlib.closing(Writer(name, "default", cluster.key(0, name), [gateway.port]))
            )
            for name in GATEWAY_COMMANDS
        ]
        wait_until(lambda: all(writer.wrote_since(0) for writer in writers), writers)
        strike_rack(cluster, 0, fault)
        struck = time.monotonic()
        wait_until(lambda: all(writer.wrote_since(struck) for writer in writers), writers)
    for writer in writers:
        # Glide gives up after 250 ms, which is less than a silent node takes to be replaced.
        errors = [error for error in writer.errors if not (writer.client == "glide" and "Timeout" in error)]
        assert not errors and not writer.lost_any() and writer.repeats() == 0, writer


@pytest.mark.parametrize("fault", FAULTS)
def test_no_worker_dies_and_each_job_runs_once(network, make_cluster, folder, fault):
    cluster = make_cluster()
    gateway = cluster.add_gateway()
    programs = {}
    with contextlib.ExitStack() as cleanup:
        for name, command in QUEUE_COMMANDS.items():
            for role in ("work", "queue"):
                program = programs[name, role] = Process(folder / f"{name}-{role}.log")
                program.spawn([*command, role, str(gateway.port)], start_new_session=True)
                cleanup.callback(end_group, program)

        def jobs(name, role):
            assert programs[name, role].running, programs[name, role].log()[-3000:]
            return sorted(map(int, re.findall(r"^ok (\d+)\n", programs[name, role].log(), re.MULTILINE)))

        def wait_for_more():
            for name, queued in [(name, len(jobs(name, "queue"))) for name in QUEUE_COMMANDS]:
                wait_until(
                    lambda name=name, n=queued: len(jobs(name, "work")) > n + 100, f"{name} to run jobs"
                )

        wait_for_more()
        strike_rack(cluster, cluster.shard_of("q"), fault)
        wait_for_more()
        for name in QUEUE_COMMANDS:
            programs[name, "queue"].pause()
            queued = set(jobs(name, "queue"))
            wait_until(
                lambda name=name, queued=queued: queued <= set(jobs(name, "work")), f"{name} to run every job"
            )
            ran = jobs(name, "work")
            assert len(ran) == len(set(ran))
            log = programs[name, "work"].log()
            assert not re.search("error|Error|ERROR", log), re.sub(r"ok \d+\n", "", log)[-3000:]
        assert gateway.metric("requests_failed_total") == 0


def end_group(program):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(program.pid, signal.SIGKILL)
    program.wait_down()
