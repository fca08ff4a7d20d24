"""`quorate recover` lists a drained node as a survivor, and yet brings its shard back empty.

A shard takes 1,000 writes. One replica is drained, and goes on running. The other two machines then lose their disks, and start
again empty. With --control that replica is stopped in place of the drain, and is started before the recovery.
"""

import shutil
import signal
import tempfile
import time

from kit import CONTROL, C, Error, ask, children, cluster, command_of, end, owner, signal_all, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    primary, (survivor, replica) = owner(nodes, "{a}")
    other = next(n for n in nodes if n not in (primary, survivor, replica))
    at = f"127.0.0.1:{other['port']}"
    assert C(primary["port"]).pipeline([("SET", f"{{a}}{i}", i) for i in range(1000)]) == ["OK"] * 1000
    commands = [command_of(n) for n in (primary, replica, *([survivor] if CONTROL else []))]
    if CONTROL:
        signal_all([survivor], signal.SIGTERM)
    else:
        assert tool("drain", at, "--node", f"127.0.0.1:{survivor['port']}")[0] == 0
    time.sleep(3)
    signal_all([primary, replica], signal.SIGKILL)
    time.sleep(0.5)
    for n in (primary, replica):
        shutil.rmtree(n["dir"])
    for command in commands:
        spawn(command)
    assert until(lambda: "see quorate recover" in tool("status", at)[1], 20)
    time.sleep(4)
    code, said = tool("recover", at, "--yes", "--timeout", 15)
    print(said)
    time.sleep(3)
    replies = [ask(other["port"], "GET", f"{{a}}{i}") for i in range(0, 1000, 10)]
    missing = replies.count(None)
    end(
        missing == 0,
        f"recover exited with {code}. Of 100 keys that the survivor holds, {missing} read as absent, "
        f"and {sum(isinstance(r, Error) for r in replies)} give errors",
    )
