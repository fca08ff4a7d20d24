#!/usr/bin/python3
"""A second opinion on the promises, written from the manual alone. It shares no code with the drills.

audit.py local --dir D --duration 600                 random faults on a cluster of its own
audit.py machines --dir D --duration 600              as root: also partitions, bad disks and power cuts
audit.py observe HOST:PORT --dir D --duration 120     you cause the faults, and end them in time
audit.py judge --dir D                                judges the record that `observe` saved, with no cluster

`observe` needs only Python. It takes the password from QUORATE_PASSWORD. SIGTERM makes it judge at once.
"""

import argparse
import contextlib
import json
import math
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import audit_tls
from audit_access_faults import AccessFaults
from audit_gray_faults import AllFaults
from audit_machines import Machines, enter_private_namespaces
from audit_nodes import Nodes, say, tool
from audit_observer import judge_records, observe
from audit_rounds import Rounds
from audit_wire import admin

ROUND_SECONDS = 45


def shuffled_for_ever(names, rng):
    while True:
        yield from rng.sample(names, len(names))


def save_views(nodes):
    for node in nodes.addresses:
        with contextlib.suppress(OSError):
            views = [admin(node, verb) for verb in ("NODE", "STATUS", "EVENTS")]
            (nodes.folder / f"{nodes.name(node)}.json").write_text(json.dumps(views, indent=1))


def back_up_amid_a_fault(rounds, faults):
    guide = next(node["address"] for node in faults.nodes.settle()["nodes"] if node["role"] != "primary")
    with ThreadPoolExecutor() as pool:
        fault = pool.submit(faults.play, faults.rng.choice(["kill", "pause", "hand_over"]))
        time.sleep(faults.rng.uniform(0, 0.1))
        rounds.take_backup(guide)
        fault.result()


def play_round(rounds, faults, episodes, deadline):
    cost = None
    try:
        while not cost and time.monotonic() < deadline:
            name = next(episodes)
            rounds.totals[name] += 1
            if not (cost := faults.play(name)):
                rounds.count_votes()
        if not cost:
            back_up_amid_a_fault(rounds, faults)
    except (AssertionError, OSError) as error:
        say(error)
        rounds.findings.append(f"stuck: {error}")
        save_views(faults.nodes)
        # The run has failed. Get the data back if possible, to see whether any was lost too.
        faults.nodes.revive()
        rounds.load.stops += [(time.monotonic() - 120, math.inf, g) for g in faults.nodes.gateways[1:]]
    rounds.end(cost)


def cause_faults(options, kind_of_nodes, kind_of_faults):
    rng = random.Random(options.seed)
    say(f"seed {options.seed}")
    if options.tls:
        audit_tls.turn_on(Path(f"{options.dir.resolve()}-tls"))
    else:
        options.skip.append("rotate_certificates")
    names = [name for name in options.fault or kind_of_faults.episodes() if name not in options.skip]
    episodes = shuffled_for_ever(names, rng)
    with kind_of_nodes(
        options.dir, options.port + 4, options.shards, 3, options.set, options.upgrade_from, gateways=2
    ) as nodes:
        rounds = Rounds(
            nodes.addresses,
            options.dir,
            options.port,
            gateways=nodes.gateways,
            tags=6,
            pause=options.pause,
            ballast=options.ballast,
        )
        deadline = time.monotonic() + options.duration
        while time.monotonic() < deadline and not (rounds.stuck if options.keep_going else rounds.findings):
            # Keyspace notifications are off by default, so they are on in every other round.
            events = "--reset" if rounds.totals["rounds"] % 2 else "K$x"
            tool("set", nodes.addresses[0], "notify-keyspace-events", events)
            faults = kind_of_faults(nodes, rounds.begin(), rng)
            play_round(rounds, faults, episodes, min(deadline, time.monotonic() + ROUND_SECONDS))
        if rounds.findings and not any(options.dir.glob("node-*.json")):
            save_views(nodes)
    return rounds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["local", "machines", "observe", "judge"])
    parser.add_argument("address", nargs="?")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the evidence")
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--port", type=int, default=7000, help="the first of the local ports to use")
    parser.add_argument(
        "--gateway",
        action="append",
        default=[],
        metavar="HOST:PORT",
        help="observe: the first must keep running and within the clients' reach",
    )
    parser.add_argument("--tags", type=int, default=8, help="observe: how many slots to test")
    parser.add_argument("--outage-limit", type=float, default=10, help="observe: seconds without a write")
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--pause", type=float, default=0.01, help="each client's mean rest, in seconds")
    parser.add_argument("--ballast", type=int, default=2000, help="idle keys in each tested slot")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--fault", action="append", choices=AllFaults.episodes(), metavar="EPISODE")
    parser.add_argument(
        "--keep-going", action="store_true", help="after a finding, unless the cluster is stuck"
    )
    parser.add_argument("--skip", action="append", default=[], metavar="EPISODE")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--tls", action="store_true", help="on every connection; its files go in DIR-tls")
    parser.add_argument("--upgrade-from", metavar="EXECUTABLE", help="what each node runs until it restarts")
    parser.add_argument(
        "--recovered",
        action="store_true",
        help="observe: a power cut may need `quorate recover`, which keeps only the writes that WAITAOF covered",
    )
    options = parser.parse_args()
    if options.mode == "observe":
        rounds = observe(options)
    elif options.mode == "judge":
        rounds = judge_records(options)
    elif options.mode == "local":
        rounds = cause_faults(options, Nodes, AccessFaults)
    else:
        enter_private_namespaces()
        rounds = cause_faults(options, Machines, AllFaults)
    say(json.dumps(rounds.totals, sort_keys=True))
    kinds = dict(Counter(finding.split(":")[0] for finding in rounds.findings))
    say(f"FAILED: {kinds}" if kinds else "every claim held")
    return bool(kinds)


if __name__ == "__main__":
    sys.exit(main())
