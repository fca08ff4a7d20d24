"""A standby needs a new copy of a slot that is too large to stage."""

import re
import subprocess
from pathlib import Path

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


@pytest.mark.slow  # Under a sanitizer, most of a process's memory is the sanitizer's.
def test_a_slot_is_copied_again_within_the_memory_limit(make_cluster, in_container, folder):
    limit = 512 << 20
    old, new = (make_cluster(shards=1, replicas=0, start=False, maxmemory="auto") for _ in range(2))
    for cluster in old, new:
        cluster.nodes[0].wrapper = in_container(limit)
        cluster.start()
        cluster.create(1, 0)
    attach(new, old)
    with old.primary().connect() as client:
        for first in range(0, 20_000, 100):
            writes = [("SET", f"{{one}}{first + number}", "v" * 10_000) for number in range(100)]
            assert set(client.pipeline(writes)) == {"OK"}
    confirm(old, "SET", "{one}last", 1)
    old.kill()
    force(new)
    old.start()
    attach(old, new, "--set-aside", folder / "aside", "--yes")
    assert stale(old.primary(), "DBSIZE") == 20_001
    status = Path(f"/proc/{old.primary().info()['process_id']}/status").read_text()
    peak, files = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) << 10 for name in ("VmHWM", "RssFile"))
    assert peak - files < limit
