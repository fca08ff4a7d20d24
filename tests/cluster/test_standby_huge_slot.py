"""A standby needs a new copy of a slot that is too large to stage."""

import subprocess

import pytest
from pairs import attach, await_problem, confirm, force, stale

MEGABYTES = 1100


def fill_one_slot(source):
    for number in range(MEGABYTES):
        assert source.call("SETRANGE", f"{{one}}{number}", 999_999, "x") == 1_000_000


@pytest.mark.slow
@pytest.mark.parametrize("interrupted", [False, True])
def test_a_former_source_copies_a_huge_slot(make_cluster, folder, interrupted):
    old, new = (make_cluster(shards=1, replicas=0, maxmemory="4gb") for _ in range(2))
    attach(new, old)
    confirm(old, "SET", "{one}gone", 1)
    old.kill()
    force(new)
    old.start()
    fill_one_slot(new)
    assert new.call("DEL", "{one}gone") == 1
    aside = ("--set-aside", folder / "aside")
    if interrupted:
        with subprocess.Popen([old.program, "standby", old.address, "--of", new.address, *aside]) as turning:
            old.primary().wait_logged("made this former source a standby")
            turning.kill()
        await_problem(old, "over 1 GiB")
        assert "--yes" in attach(old, new, *aside, check=False).stderr
    attach(old, new, *aside, *["--yes"] * interrupted)
    confirm(new, "SET", "{one}last", 1)
    assert stale(old.primary(), "DBSIZE") == MEGABYTES + 1
    assert stale(old.primary(), "MGET", "{one}gone", "{one}last") == [None, "1"]
