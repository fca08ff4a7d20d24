"""Under `backup --follow`, an emptied shard retires only after 10 s. `reshard --shards 3` takes the shrink back just before that, while the rebalancer is paused for a second.
The command must leave three shards or fail, and not wait for good. The control pauses nothing, and confirms 5 s earlier."""

import contextlib
import json
import signal
import subprocess
import time

from core_kit import copies, fill, port_of, slot_counts, timed
from kit import CONTROL, QUORATE, C, Fleet, end, tool, until
from votes_kit import at, status

PORTS = range(9000, 9009)
with Fleet() as fleet, contextlib.ExitStack() as cleanup:
    fleet.create(PORTS)
    fill(9000, 3000, 100)
    cleanup.callback(
        subprocess.Popen(
            [QUORATE, "backup", at(9000), fleet.root / "backup", "--follow"], stdout=subprocess.DEVNULL
        ).kill
    )
    time.sleep(3)
    for turn in range(1, 2 if CONTROL else 5):
        C(9000)("QUORATE", "RESHARD", json.dumps({"shards": 2, "confirm": True}))
        assert until(lambda: 0 in slot_counts(9000).values(), 30), "no emptied shard was seen"
        emptied = time.time()
        time.sleep(1)
        seen = status(9000)
        rebalancer = next(port_of(n) for n in seen["nodes"] if n["id"] == seen["roll"]["seats"][0])
        leaving = copies(9000)[seen["shards"][-1]["shard"]]
        if rebalancer == leaving[0]:  # A paused primary would not retire its shard.
            C(leaving[1])("CLUSTER", "FAILOVER")
            emptied = time.time()
            time.sleep(2)
            seen = status(9000)
            rebalancer = next(port_of(n) for n in seen["nodes"] if n["id"] == seen["roll"]["seats"][0])
        asked = next(p for p in PORTS if p != rebalancer)
        command = subprocess.Popen(
            [QUORATE, "reshard", at(asked), "--shards", "3"], stdin=subprocess.PIPE, text=True
        )
        cleanup.callback(command.kill)
        time.sleep(emptied + 9.7 - 5 * CONTROL - time.time())
        if not CONTROL:
            fleet.signal([rebalancer], signal.SIGSTOP)
        command.stdin.write("yes\n")
        command.stdin.close()
        time.sleep(1)
        fleet.signal([rebalancer], signal.SIGCONT)
        until(lambda: command.poll() is not None, 20)
        code, shards, running = command.poll(), len(slot_counts(asked)), status(asked)["reshard"]
        right = code == 1 or (code == 0 and shards == 3)
        if not right:
            assert running is None, "the resharding is only slow"
            break
        assert (
            tool("wait", at(rebalancer), "--timeout", 30)[0] == 0
            and timed(30, "reshard", at(asked), "--shards", 3, "--yes")[0] == 0
        )
end(
    right,
    f"\ntry {turn}: `reshard --shards 3` {'still ran after 20 s' if code is None else f'exited with {code}'}; the cluster has {shards} shards, and its running reshard is {running}",
)
