"""The queue behind `make test`, on small jobs of its own."""

import json
import os
import re
import signal
from pathlib import Path

import pytest
from runner import ROOT, changes, durations
from runner.choice import Choice
from runner.cores import Cores
from runner.ctests import FindCtests
from runner.job import Demand, Job, Outcome
from runner.process import can_keep_apart
from runner.pytests import PYTEST, FindPytests
from runner.queue import Queue
from runner.record import Record, read_results
from runner.suites import USUAL, Suites

# These tests share out cores themselves, so no outer queue may move them.
pytestmark = pytest.mark.timed
CORES = sorted(os.sched_getaffinity(0))[:2]
ONE = Demand(1)


@pytest.fixture
def run(tmp_path):
    """run(JOB...) gives each test's verdict, in the order of their ends. The results are in run.folder."""

    def run(*jobs, cores=CORES):
        record = Record(run.folder)
        Queue(jobs, Cores(cores), record).run()
        run.passed = record.conclude()
        return {each.name: each.verdict for each in read_results(run.folder)}

    run.folder = tmp_path / "results"
    run.folder.mkdir()
    return run


def shell(name, script="true", demand=ONE, **more):
    return Job(name, ["sh", "-c", script], demand, **more)


def pytests(folder, **more):
    command = [*PYTEST, "--collect-only"]
    return FindPytests(
        "s", command, ONE, {"PYTHONPATH": str(ROOT / "scripts")}, folder, prepares=True, **more
    )


def test_the_longest_job_that_is_ready_starts_first(run):
    jobs = [shell("short", seconds=1), shell("long", seconds=5), shell("last", seconds=9, needs=("short",))]
    assert list(run(*jobs, cores=CORES[:1])) == ["long", "short", "last"]
    assert run.passed


def test_only_a_test_that_fits_beside_idle_work_passes_a_job_that_waits(run):
    build = shell("build", "chrt -p $$ | grep SCHED_IDLE && sleep 2", Demand(1, idle=True), seconds=99)
    timed = shell("timed", demand=Demand(1, own=True), seconds=9)
    heavy, light = shell("heavy", seconds=0.1), shell("light", demand=Demand(0.5), seconds=1)
    verdicts = run(build, timed, light, heavy, cores=CORES[:1])
    assert list(verdicts) == ["light", "build", "timed", "heavy"] and run.passed


def test_a_failure_stops_only_what_needs_it_and_is_not_tried_again(run, tmp_path, capsys):
    build = shell("build", f"echo try >>{tmp_path}/tries; echo no compiler; false", prepares=True)
    verdicts = run(build, shell("built", needs=("build",)), shell("other"))
    assert verdicts == {"build": "failed", "built": "failed", "other": "passed"} and not run.passed
    assert (tmp_path / "tries").read_text() == "try\n"
    output = capsys.readouterr().out
    assert re.findall("^FAILED (.*)", output, re.MULTILINE) == ["build", "built"]
    assert "no compiler" in output and output.endswith("\n1 passed, 2 failed\n")


def test_a_run_without_tests_does_not_pass():
    assert not Record(Path()).conclude()


def test_an_interruption_ends_the_jobs_and_fails_the_run(run):
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
    assert run(shell("endless", "sleep 0.2; kill -INT $PPID; sleep 100")) == {"the run": "failed"}


def test_a_job_that_wants_more_cores_than_there_are_gets_them_all(run):
    wide = shell("wide", f'[ "$(nproc)" = {len(CORES)} ]', Demand(64, own=True))
    assert run(shell("first", seconds=1), wide) == {"first": "passed", "wide": "passed"}


@pytest.mark.skipif(len(CORES) < 2, reason="needs two cores")
def test_running_jobs_leave_a_timed_jobs_cores_and_return(run, tmp_path):
    """The shared job's cores are those of a grandchild, which was there before the timed job."""
    wait = "timeout 20 sh -c 'until {}; do sleep 0.02; done'".format
    script = f"sh -c 'sleep 60 & echo $! >pid; wait' & {wait('[ -e seen ] && [ $(nproc) = 2 ]')}"
    look = "taskset -cp $$ >timed; taskset -cp $(cat pid) >shared; touch seen"
    verdicts = run(
        shell("shared", script, cwd=tmp_path),
        shell("begun", wait("[ -s pid ]"), cwd=tmp_path),
        shell("timed", look, Demand(1, own=True), cwd=tmp_path, needs=("begun",)),
    )
    assert set(verdicts.values()) == {"passed"}
    assert [int((tmp_path / name).read_text().split()[-1]) for name in ("timed", "shared")] == CORES


def test_a_test_has_its_own_file_system_network_and_rings(run):
    if not can_keep_apart():
        pytest.skip("needs root, for namespaces and loop devices")
    script = f"""set -ex; [ $(findmnt -no FSTYPE -d backward -f "$TMPDIR") = ext4 ]; [ -z "$(ls /dev/shm)" ]
        [ $(readlink /proc/self/ns/net) != '{os.readlink("/proc/self/ns/net")}' ]; touch /dev/shm/ring"""
    verdicts = run(*(shell(name, script, apart=True) for name in "ab"), cores=CORES[:1])
    assert verdicts == {"a": "passed", "b": "passed"}


def test_only_a_failed_job_keeps_its_logs_with_the_machines_load(run):
    script = 'mkdir "$TMPDIR/c"; echo words >"$TMPDIR/c/node-1.log"; exit {}'.format
    run(shell("good", script(0), apart=True), shell("bad", script(3), apart=True))
    (kept,) = [path for path in run.folder.iterdir() if path.is_dir()]
    assert (kept / "c/node-1.log").read_text() == "words\n"
    assert re.search(r"^bad asked .*\n.* GiB free.*% busy", (kept / "load.txt").read_text())


SOURCE = """
import os, pytest
@pytest.fixture
def broken_end():
    yield
    assert False
@pytest.mark.parametrize("text", ["a::b [c]"])
def test_good(text): pass
def test_bad(): assert False
def test_bad_end(broken_end): pass
def test_skipped(): pytest.skip()
@pytest.mark.xfail(strict=True)
def test_open(): assert False
@pytest.mark.xfail(strict=True)
def test_fixed(): pass
def test_crash(): os._exit(0)
"""


def test_each_of_pytests_outcomes_is_told(run, tmp_path):
    (tmp_path / "test_a.py").write_text(SOURCE)
    (tmp_path / "test_unreadable.py").write_text("def (")
    assert {
        name.removeprefix("s:test_a.py::test_"): each for name, each in run(pytests(tmp_path)).items()
    } == {
        "s": "failed",
        "good[a::b [c]]": "passed",
        "bad": "failed",
        "bad_end": "failed",
        "skipped": "skipped",
        "open": "xfailed",
        "fixed": "failed",
        "crash": "failed",
    }


def test_a_pytest_that_fails_after_its_tests_fails(run, tmp_path):
    source = "import atexit, os\ndef test_x(): atexit.register(os._exit, 1)"
    (tmp_path / "test_a.py").write_text(source)
    assert run(pytests(tmp_path)) == {"s:test_a.py::test_x": "failed"}


def test_chosen_tests_run_as_often_as_asked(run, tmp_path):
    (tmp_path / "test_a.py").write_text(SOURCE)
    names = {"s:test_a.py::test_bad", "s:test_a.py::test_open", "other:test_a.py::test_bad_end"}
    run(pytests(tmp_path, choice=Choice(("bad",), names, repeats=2)))
    assert [each.name for each in read_results(run.folder)] == ["s:test_a.py::test_bad"] * 2


def test_tests_that_judge_time_are_found(run, tmp_path):
    (tmp_path / "test_a.py").write_text(
        "import pytest, time\n@pytest.fixture\ndef load(): pass\n"
        "def test_load(load): pass\ndef test_clock(): time.monotonic()\n"
        "@pytest.mark.timed\ndef test_mark(): pass\ndef test_other(): pass\n"
    )
    seen = {}
    run(pytests(tmp_path, demand_of=lambda test, kind: seen.update({test[16:]: kind}) or ONE))
    assert seen == {"load": "loaded", "clock": "timed", "mark": "timed", "other": "untimed"}


@pytest.mark.parametrize("no_skips", ["", "1"])
def test_a_skipped_unit_test_fails_only_in_ci(run, tmp_path, monkeypatch, no_skips):
    monkeypatch.setenv("QUORATE_NO_SKIPS", no_skips)
    scripts = {
        "env": "test $SHARD = 3",
        "status": "exit 77",
        "skipped": "echo '[  SKIPPED ] A.B'",
        "disabled": "echo YOU HAVE 1 DISABLED TEST",
    }
    lines = [f"add_test({name} /bin/sh -c {json.dumps(script)})" for name, script in scripts.items()]
    lines += ["set_tests_properties(env PROPERTIES ENVIRONMENT SHARD=3)", "add_test(unbuilt no_such_program)"]
    (tmp_path / "CTestTestfile.cmake").write_text("\n".join(lines))
    find = FindCtests("u", ["ctest", "--show-only=json-v1"], ONE, cwd=tmp_path, prepares=True)
    left_out = "failed" if no_skips else "passed"
    assert run(find) == {
        "u:env": "passed",
        "u:status": "failed",
        "u:skipped": left_out,
        "u:disabled": left_out,
        "u:unbuilt": "failed",
    }


def test_a_suite_brings_the_steps_that_it_needs_and_no_others():
    suites = Suites(ROOT / "build", 2, Choice())
    assert {job.name for job in suites.jobs(USUAL, built=False)} == {*USUAL, "programs", "build-tests"}
    assert [(job.name, job.needs) for job in suites.jobs(["known"], built=True)] == [("known", ())]
    jobs = suites.jobs(suites.all, built=False)
    assert {need for job in jobs for need in job.needs} <= {job.name for job in jobs}


def test_the_durations_of_long_tests_are_learnt(tmp_path, monkeypatch):
    monkeypatch.setattr(durations, "FILE", tmp_path / "durations.txt")
    seconds = {"thread:a b": 50, "cluster:a b": 20, "cluster:short": 1, "lint": 99}
    durations.learn(Outcome(name, "passed", each) for name, each in seconds.items())
    assert durations.long_tests.__wrapped__() == {"a b": 50, "lint": 99}


@pytest.mark.parametrize(
    ("path", "test", "belongs"),
    [
        ("src/gateway/core/call.cpp", "unit:gateway_seeds_2", True),
        ("src/gateway/core/call.cpp", "cluster:tests/cluster/test_gateway_faults.py::test_x", True),
        ("src/gateway/core/call.cpp", "unit:seeds_2", False),
        ("src/tools/backup/a.h", "unit:tools", True),
        ("src/tools/backup/a.h", "cluster:tests/cluster/test_administration.py::test_x", False),
        ("tests/cluster/test_once.py", "cluster:tests/cluster/test_once.py::test_x", True),
        ("tests/cluster/pairs.py", "cluster:tests/cluster/test_standby.py::test_x", True),
    ],
)
def test_a_change_chooses_the_tests_of_its_folder(path, test, belongs):
    assert bool(re.search(changes.pattern_for([path]), test)) == belongs


def test_the_table_of_folders_is_current():
    assert {f"src/{layer.name}" for layer in (ROOT / "src").iterdir()} <= set(changes.FOLDERS)
    for folder, (_, files) in changes.FOLDERS.items():
        assert (ROOT / folder).is_dir()
        assert [start for start in files.split() if not any(ROOT.glob(f"tests/*/test_{start}*"))] == []
