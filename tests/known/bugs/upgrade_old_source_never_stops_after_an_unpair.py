"""A standby is forced on 0.3.0, upgraded and unpaired. Right: the old source stops when it returns.
With --upgraded the old source returns on this release. The control does not unpair."""

import signal
import subprocess

import kit
import tools_kit as tk
from regions_kit import kill
from standby_kit import EAST, WEST, at, must

OLD = str(kit.RELEASE_0_3_0)
with (
    kit.cluster(OLD, 1, EAST, ["maxmemory=300mb"]) as (_, east),
    kit.cluster(OLD, 1, WEST, ["maxmemory=300mb"]) as (root, nodes),
    tk.Programs(root) as programs,
):
    subprocess.run([OLD, "standby", at(WEST), "--of", at(EAST)], check=True)
    kit.signal_all(east, signal.SIGSTOP)
    subprocess.run([OLD, "promote", at(WEST), "--source-gone", "--yes"], check=True)
    for node in nodes:
        tk.upgrade(programs, node)
    kit.CONTROL or must("unpair", at(WEST), "--yes")
    if "--upgraded" in kit.sys.argv:
        commands = [kit.command_of(n) for n in east]
        kill(east)
        for c in commands:
            programs.start(kit.QUORATE, *c[1:])
    else:
        kit.signal_all(east, signal.SIGCONT)
    kit.end(
        stopped := kit.until(lambda: "STANDBY" in kit.ask(EAST, "SET", "a", 1), 15), f"stopped: {stopped}"
    )
