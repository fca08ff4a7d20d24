#!/usr/bin/python3
"""A second opinion on the promises, written from the manual alone. It shares no code with the drills.

audit.py local --dir D --port 7000 --duration 600     random faults on a cluster of its own
audit.py observe HOST:PORT --dir D --duration 120     you cause the faults, and end them in time
"""

import argparse
import contextlib
import random
import sys
import time
from collections import Counter
from pathlib import Path

from audit_faults import EPISODES, Faults, Nodes, copies_agree, say, tool, wait_for
from audit_judge import judge, longest_outages
from audit_load import Load
from audit_wire import admin


def conclude(load, folder, **options):
    """Stops the load, and returns the final contents and all findings."""
    load.stop()
    with open(folder / "history.txt", "w") as history:
        history.writelines(f"{op}\n" for op in load.ops)
    final = load.read_back()
    findings = load.complaints + judge(load.ops, final, **options)
    say(f"{len(load.ops)} requests: {dict(Counter(op.outcome for op in load.ops))}")
    say(f"longest outage {max(longest_outages(load.ops).values())[0]:.2f} s")
    wait_for(lambda: copies_agree(load.addresses), "equal copies", 60)
    return final, findings


def check_backup(load, backup, since, first_port):
    """Restored into a cluster of another size, a backup is a prefix that reaches its start."""
    with Nodes(backup.parent / "restored", first_port, 1, 0) as other:
        tool("restore", other.addresses[0], backup)
        final = load.read_back(other.addresses)
    return [f"backup {finding}" for finding in judge(load.ops, final, cut=lambda op: op.end < since)]


def run_local(options):
    rng = random.Random(options.seed)
    say(f"seed {options.seed}")
    with Nodes(options.dir, options.port, options.shards, 3, options.set) as nodes:
        load = Load(nodes.addresses)
        load.start()
        faults, deadline = Faults(nodes, load, rng), time.monotonic() + options.duration
        while time.monotonic() < deadline:
            try:
                faults.play(rng.choice(options.fault or EPISODES))
            except AssertionError as error:
                load.complaints.append(f"stuck: {error}")
                say(error)
                # The run has failed. Get the data back if possible, to see whether any was lost too.
                nodes.revive()
                with contextlib.suppress(AssertionError):
                    tool("recover", nodes.addresses[0], "--yes")
                break
        since = time.monotonic()
        tool("backup", nodes.addresses[0], options.dir / "backup")
        _, findings = conclude(load, options.dir)
    load.complaints = []
    findings += check_backup(load, options.dir / "backup", since, options.port + len(nodes.addresses))
    return findings + load.complaints


def run_observer(options):
    options.dir.mkdir(parents=True)
    load = Load([node["address"] for node in admin(options.address, "STATUS")["nodes"]])
    load.start()
    say("running")
    time.sleep(options.duration)
    cut = None
    if options.recovered:
        load.stop()
        say("stopped; waiting for the recovery")
        wait_for(lambda: admin(options.address, "STATUS")["state"] == "ok", "recovery", 300)
        cut = lambda op: op.synced  # noqa: E731
    final, findings = conclude(load, options.dir, cut=cut, clock_error=0.2)
    kept = {token for (_, kind), tokens in final.items() if kind != "state" for token in tokens}
    writes = [op for op in load.ops if op.token and op.outcome == "ok" and op.kind != "lease"]
    lost, synced = sum(op.token not in kept for op in writes), sum(op.synced for op in writes)
    say(f"{len(writes)} acknowledged writes, {synced} covered by WAITAOF, {lost} missing")
    return findings


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["local", "observe"])
    parser.add_argument("address", nargs="?")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the evidence")
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--fault", action="append", choices=EPISODES)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument(
        "--recovered",
        action="store_true",
        help="cut the power during the load and recover after it; only writes covered by WAITAOF must survive",
    )
    options = parser.parse_args()
    findings = run_local(options) if options.mode == "local" else run_observer(options)
    print(*findings[:20], sep="\n")
    say(f"FAILED: {dict(Counter(f.split(':')[0] for f in findings))}" if findings else "every claim held")
    return bool(findings)


if __name__ == "__main__":
    sys.exit(main())
