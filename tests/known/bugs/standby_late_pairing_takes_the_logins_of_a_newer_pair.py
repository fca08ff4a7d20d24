"""`quorate standby WEST` is paused just before it gives the source its login, and the source gets the standby NORTH. The first run wakes, and fails.
Right: NORTH still confirms writes, and the source stops when NORTH is forced. In the control the first run is killed."""

import signal
import time

import kit
import t3_kit
import tools_kit as tk
from regions_kit import NORTH, primary, region, served, tell
from standby_kit import EAST, WEST, must

with (
    region(EAST, 1, 0) as east,
    region(WEST, 1, 0) as west,
    region(NORTH, 1, 0) as north,
    tk.Programs(east.root) as programs,
):
    first = programs.tool(
        "standby", west.at, "--of", east.at, env=t3_kit.stop_before(east.root, "CONTACT", 2)
    )
    assert t3_kit.is_stopped(first)
    must("standby", north.at, "--of", east.at, "--yes")
    first.send_signal(signal.SIGKILL if kit.CONTROL else signal.SIGCONT)
    first.wait(30)
    print(first.text())
    time.sleep(1)
    confirms = primary(east, "a").pipeline([("SET", "a", 1), ("WAITSTANDBY", 5000)])[1]
    print(tell("status", east.at)[0])
    kit.signal_all(east.nodes, signal.SIGSTOP)
    must("promote", north.at, "--source-gone", "--yes")
    kit.signal_all(east.nodes, signal.SIGCONT)
    time.sleep(8)
    writes = [side("SET", "a", 2) for side in (east, north)]
    kit.end(
        confirms == 1 and not served(writes[0]),
        f"WAITSTANDBY gave {confirms}; 8 s after the promotion, the two sides answer {writes}",
    )
