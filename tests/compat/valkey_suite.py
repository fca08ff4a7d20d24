#!/usr/bin/python3
"""Runs Valkey's Tcl suite against a one-shard Quorate cluster and against a real server, and compares them.

The score is out of the cases that the real server passes, so a case that Quorate skips or never reaches
counts as failed. It needs tclsh, and a checkout of Valkey's source, which is not built.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "bench"))

from harness import Connection, Ports, quorate  # noqa: E402
from reference import reference_server  # noqa: E402

UNITS = """
    type/string type/incr type/hash type/list type/list-2 type/list-3 type/set type/zset geo type/stream
    type/stream-cgroups keyspace expire scan sort bitops bitfield multi scripting functions pubsub pubsubshard
    hyperloglog
""".split()
# The suite's own switches for a server whose insides are not Valkey's.
SWITCHES = "--cluster-mode --singledb --ignore-encoding --ignore-digest --durable --clients 1 --timeout 60"
INTERNAL_TAGS = "-needs:debug -needs:repl -needs:save"
RESULT = re.compile(r"^\[ok\]: (.*) \(\d+ ms\)$", re.MULTILINE)


@contextlib.contextmanager
def quorate_shard(port: int, folder: Path) -> Iterator[int]:
    """Gives the primary's port."""
    layout = ["--shards", 1, "--replicas", 2, "--racks", 3]
    quorate("up", *layout, "--port", port, "--dir", folder / "cluster", "--detach")
    try:
        with Connection("127.0.0.1", port) as connection:
            yield connection.call("CLUSTER", "SLOTS")[0][2][1]
    finally:
        quorate("down", "--dir", folder / "cluster")


def passed(options: argparse.Namespace, unit: str, ours: bool) -> collections.Counter[str]:
    log = options.logs / f"{unit.replace('/', '-')}.{'quorate' if ours else 'reference'}.log"
    with contextlib.closing(Ports()) as ports, tempfile.TemporaryDirectory() as name:
        port, folder = ports.take(200), Path(name)
        shutil.copytree(options.source / "tests", folder / "tests")
        command = ["tclsh", "tests/test_helper.tcl", *SWITCHES.split(), "--single", f"unit/{unit}"]
        command += ["--tags", options.tags, "--baseport", str(port + 100), "--host", "127.0.0.1"]
        with (quorate_shard if ours else reference_server)(port, folder) as served, log.open("w") as output:
            plain = os.environ | {"TERM": "dumb"}  # No colours.
            subprocess.run(
                [*command, "--port", str(served)], cwd=folder, stdout=output, stderr=output, env=plain
            )
    return collections.Counter(RESULT.findall(log.read_text(errors="replace")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="a checkout of Valkey")
    parser.add_argument("units", nargs="*", default=UNITS)
    parser.add_argument("--tags", default=INTERNAL_TAGS, help="passed on to the suite (default: %(default)s)")
    parser.add_argument("--logs", type=Path, default=Path("build/valkey-suite"))
    options = parser.parse_args()
    options.logs.mkdir(parents=True, exist_ok=True)

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        runs = [
            (unit, [pool.submit(passed, options, unit, ours) for ours in (False, True)])
            for unit in options.units
        ]
    met = total = 0
    for unit, (reference, ours) in runs:
        expected = reference.result()
        missed = expected - ours.result()
        met, total = met + expected.total() - missed.total(), total + expected.total()
        print(f"{unit}: {expected.total() - missed.total()} of {expected.total()}")
        for name in list(missed)[:40]:
            print(f"    {name}")
    print(f"In all: {met} of {total} ({met / total:.1%}). The logs are in {options.logs}.")


if __name__ == "__main__":
    main()
