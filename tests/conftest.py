"""Fixtures for tests of real processes. Whatever a test starts is killed and removed when it ends."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import Bench, Cluster, Ports
from harness.cluster import kill_strays, remove_rings

# The servers that scripts/install-packages unpacks.
os.environ["PATH"] += f":{Path(__file__).parents[1]}/build-servers/usr/bin"


def forbid_skip(report):
    """pytest counts an expected failure as skipped too, though it has run."""
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("QUORATE_NO_SKIPS"):
        report.outcome = "failed"
        report.longrepr = f"QUORATE_NO_SKIPS is set, and this was skipped: {report.longrepr}"
    return report


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    forbid_skip((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = forbid_skip((yield).get_result())
    item.failed = getattr(item, "failed", False) or report.failed
    if report.failed and "folder" in getattr(item, "funcargs", {}):
        folder = item.funcargs["folder"]
        for log in [*folder.glob("migrate.log"), *sorted(folder.glob("*/node-*.log"))[:12]]:
            report.sections.append((str(log), "\n".join(log.read_text(errors="replace").splitlines()[-15:])))


@pytest.fixture
def folder(request):
    """A scratch folder. It is kept, with the nodes' logs, if the test fails."""
    path = Path(tempfile.mkdtemp(prefix="quorate-test-")).resolve()
    yield path
    kill_strays(path)
    remove_rings(path)
    if not getattr(request.node, "failed", False):
        shutil.rmtree(path)


@pytest.fixture
def ports():
    """ports.take(count) gives the first of some free ports."""
    with contextlib.closing(Ports()) as ports:
        yield ports


@pytest.fixture
def with_mount():
    """with_mount("ARGUMENTS") gives a Node.wrapper under which that node alone sees the mount."""
    private = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*private, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    return lambda arguments: [*private, "sh", "-c", f'mount {arguments} && exec "$@"', "sh"]


@pytest.fixture
def in_container(with_mount, folder):
    """in_container(bytes) gives a Node.wrapper under which the node reads this limit, which nothing enforces."""

    def wrapper(limit):
        groups = folder / f"groups-{limit}"
        (groups / "memory").mkdir(parents=True, exist_ok=True)
        for name in "memory.max", "memory/memory.limit_in_bytes":
            (groups / name).write_text(str(limit))
        return with_mount(f"--bind {groups} /sys/fs/cgroup")

    return wrapper


@pytest.fixture
def make_cluster(ports, folder):
    """make_cluster(shards=3, replicas=2, racks=3, spares=0, env={...}, **settings) gives a healthy Cluster.

    With start=False the nodes are only laid out; call start() and create() on the result.
    """
    with contextlib.ExitStack() as cleanup:

        def make(shards=3, replicas=2, racks=3, spares=0, env=None, start=True, **settings):
            cluster = Cluster(folder / f"cluster-{len(list(folder.glob('cluster-*')))}", ports, settings, env)
            cleanup.callback(cluster.close)
            for index in range(shards * (replicas + 1) + spares):
                cluster.add_node(f"rack-{index % racks + 1}", start=False)
            if start:
                cluster.start()
                cluster.create(shards, replicas)
            return cluster

        yield make


@pytest.fixture
def cluster(make_cluster):
    """Three shards with two replicas each, in three racks, with default settings."""
    return make_cluster()


@pytest.fixture(
    params=[0, pytest.param(Bench.RATE, marks=pytest.mark.slow)], ids=["closed-loop", "fixed-rate"]
)
def rate(request):
    """Only a fixed rate builds up a backlog in an outage. A sanitizer's build cannot keep up with one."""
    return request.param


@pytest.fixture
def load(make_cluster, folder):
    """load(cluster, **options) starts checked traffic, and gives a Bench whose finish() has the report."""
    with contextlib.ExitStack() as cleanup:

        def start(cluster, **options):
            limit = int(os.environ.get("QUORATE_TEST_RATE", 0))
            if 0 < limit < options.get("rate", Bench.RATE) and "duration" not in options:
                options |= {"rate": 0, "connections": 6}
            if limit and options.get("rate") != 0:
                # Under ThreadSanitizer replies can take over 12 ms, and the load would then queue in its own process.
                options = {"pipeline": 8} | options
            bench = Bench([node.address for node in cluster.awake()[:3]], folder, cluster.env, **options)
            cleanup.callback(bench.close)
            bench.wait_running()
            return bench

        yield start
