#!/usr/bin/python3
"""Checks the promises from outside, under load and faults, and prints a line for each promise and scenario.

  sudo tests/audit/promises.py                  every scenario
  sudo tests/audit/promises.py loggers seals    only these

Each scenario has its own machines in its own namespaces. The evidence of one that fails is kept.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from audit import save_views
from audit_flood import FloodFaults
from audit_logger_faults import LoggerFaults
from audit_machines import Machines, enter_private_namespaces
from audit_moments import FollowedRounds
from audit_nodes import say, tool
from audit_seal_faults import RESTART_WAIT
from audit_standby import PairedRounds, StandbyFaults, StandbyMachines
from audit_verdicts import verdicts
from audit_wide import WideRounds
from audit_zone_faults import ZonedMachines, ZoneFaults

PORT = 7000


class EveryFault(LoggerFaults, FloodFaults, ZoneFaults, StandbyFaults):
    pass


@dataclass
class Scenario:
    episodes: str  # "unfollowed:" before one stops the following backup meanwhile.
    aims: str = ""  # The promises that it must exercise, beside those that every scenario does.
    settings: str = ""
    shards: int = 3
    machines: type = Machines
    rounds: type = WideRounds


# The longest come first.
SCENARIOS = {
    "zones": Scenario(
        "kill_zone pause_zone cut_off_zone drain_zone kill_primary_zone",
        "zones",
        shards=26,
        machines=ZonedMachines,
    ),
    "standby": Scenario(
        """kill pause deposed reshard_crash blackout standby_faults swap_roles swap_roles_amid_faults
        interrupted_promotions lose_region""",
        "standby stale-reads swaps",
        rounds=PairedRounds,
    ),
    "loggers": Scenario(
        """logger_dies logged_primary_restarts logged_primary_loses_power logged_primary_is_lost
        logged_primary_is_cut_off blackout_while_logging logged_primary_is_lost_and_logger_reboots""",
        "loggers",
        f"restart-wait={RESTART_WAIT}s restart-without-silent=yes",
        shards=5,
    ),
    "seals": Scenario(
        "cold_start_damaged blackout_amid_change copied_folders rolled_back_disks",
        "seals",
        f"restart-wait={RESTART_WAIT}s",
        shards=5,
    ),
    "dark": Scenario(
        "blackout_and_a_dark_rack cold_start_damaged blackout_amid_change copied_folders rolled_back_disks",
        "power-cuts seals",
        f"restart-wait={RESTART_WAIT}s restart-without-silent=yes",
        shards=5,
    ),
    "restores": Scenario(
        "kill pause reshard_crash unfollowed:kill deposed blackout unfollowed:hand_over reshard partition",
        "moments match",
        rounds=FollowedRounds,
    ),
    "crashes": Scenario(
        """kill kill_rack long_pause dead_shard old_folder empty_folder corrupt_folder last_copy cold_start
        hand_over terminate rolling_restart reshard eviction revoke_password lost_racks""",
        "dead-shard planned eviction logins",
    ),
    "networks": Scenario(
        """partition one_way partial vanish flicker shatter strand_gateway cut_gateway lossy_network deposed
        stuck_disks full_disk clock_step mayhem"""
    ),
    "shedding": Scenario(
        "flood_and_kill flood_gateway_and_kill flood_and_reshard flood_gateway_and_cut", "shedding"
    ),
    "threads": Scenario(
        """kill pause_rack vanish stop_gateway_in_failover pause_gateway terminate reshard_crash blackout
        flood_gateway_and_kill mayhem""",
        "threads",
        "io-threads=2",
    ),
    "memory": Scenario(
        "kill pause deposed power_cut reshard_crash two_old_folders cold_start blackout",
        "",
        "ack-after=memory",
    ),
}


def play_episodes(episodes, nodes, rounds, rng):
    """A round ends after each episode that may need `quorate recover`."""
    while episodes and not rounds.findings:
        faults, cost = EveryFault(nodes, rounds.begin(), rng), None
        try:
            while episodes and not cost:
                unfollowed, _, name = episodes.pop(0).rpartition(":")
                with rounds.without_follower() if unfollowed else contextlib.nullcontext():
                    cost = faults.play(name)
                rounds.totals.update([name, "episodes"])
                if not cost:
                    rounds.count_votes()
        except (AssertionError, OSError) as error:
            say(error)
            rounds.findings.append(f"stuck: in {name}: {error}")
            save_views(nodes)
            nodes.revive()  # To see whether any data was lost too.
        rounds.end(cost)


def io_threads_time(nodes):
    """The milliseconds for which the I/O threads of the present nodes and gateways have run."""
    tasks = [task for each in nodes.processes.values() for task in Path(f"/proc/{each.pid}/task").iterdir()]
    total = 0
    for task in tasks:
        with contextlib.suppress(OSError):
            if (task / "comm").read_text() == "io\n":
                total += int((task / "schedstat").read_text().split()[0])
    return total // 10**6


def play(scenario, folder, seed):
    """Leaves what it counted and found in `result.json`."""
    enter_private_namespaces()
    settings = ["compact-after=1mb", "notify-keyspace-events=K$x", *scenario.settings.split()]
    with contextlib.ExitStack() as stack:
        nodes = scenario.machines(folder, PORT + 4, scenario.shards, 3, settings, gateways=2)
        options = {"gateways": stack.enter_context(nodes).gateways, "tags": 6, "pause": 0.07, "ballast": 500}
        if scenario.rounds is PairedRounds:
            standby = StandbyMachines(folder / "standby", PORT + 100, 2, 3, settings, gateways=1)
            options["standby"] = stack.enter_context(standby)
            tool("standby", standby.addresses[0], "--of", nodes.addresses[0])
        rounds = scenario.rounds(nodes.addresses, folder, PORT, **options)
        play_episodes(scenario.episodes.split(), nodes, rounds, random.Random(seed))
        rounds.totals.update(decisions=len(rounds.decisions), io_ms=io_threads_time(nodes))
        (folder / "result.json").write_text(json.dumps([rounds.totals, rounds.findings]))


def run(name, folder, seed):
    """Plays the scenario in a process of its own, prints its lines, and says whether every promise held."""
    home, log, since = folder / name, folder / f"{name}.log", time.monotonic()
    with log.open("w") as file:
        command = [sys.executable, __file__, name, "--seed", str(seed), "--play-in", home]
        status = subprocess.run(command, stdout=file, stderr=file).returncode
    if status:
        lines = [("FAILED", f"the scenario ended with status {status}")]
    else:
        lines = list(verdicts(SCENARIOS[name].aims.split(), *json.loads((home / "result.json").read_text())))
    if held := all(verdict == "held" for verdict, _ in lines):
        shutil.rmtree(home)
    lines.append(("took", f"{time.monotonic() - since:.0f} s"))
    print("\n".join(f"{name:9}{verdict:9}{text}" for verdict, text in lines), flush=True)
    return held


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument(
        "--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 2, 1), help="scenarios at a time"
    )
    parser.add_argument("--play-in", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    names = options.scenarios or list(SCENARIOS)
    if unknown := set(names) - set(SCENARIOS):
        parser.error(f"there is no scenario {min(unknown)}")
    if options.play_in:
        return play(SCENARIOS[names[0]], options.play_in, options.seed)
    os.environ["PATH"] += f":{Path(__file__).resolve().parents[2]}/build-servers/usr/bin"
    if not shutil.which("redis-server"):
        parser.error("this needs redis-server, which `make test` unpacks")
    folder = Path(tempfile.mkdtemp(prefix="quorate-promises-"))
    print(f"Seed {options.seed}. The timelines are in {folder}.", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda name: run(name, folder, options.seed), names)
        failed = [name for name, held in zip(names, results) if not held]
    print(f"FAILED: {', '.join(failed)}. The evidence is in {folder}." if failed else "Every promise held.")
    if not failed:
        shutil.rmtree(folder)
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
