"""With restart-without-silent, two of a shard's three disks are put back from snapshots, and take over. The intact third node then returns.
Right: from then on the shard no longer serves the older value. In the control the third node starts first. It needs loop devices."""

import contextlib
import signal
import subprocess
import time

import kit
from tools_kit import must

NODES = [9000, 9001, 9002]


def on_disks(ports, command):
    for port in ports:
        subprocess.run(command.format(fleet.root / str(port)), shell=True, check=True)


def write(value):
    must("wait", "127.0.0.1:9000")
    for _ in range(4):
        assert kit.until(lambda: kit.reply(9000, "SET", "hold", value) == "OK", 20)
        time.sleep(1)
    must("wait", "127.0.0.1:9000")


def read():
    return kit.reply(9000, "GET", "hold")


FLAGS = ["--restart-without-silent", "yes", "--restart-wait", "2s"]
with kit.Fleet(flags=FLAGS) as fleet, contextlib.ExitStack() as stack:
    on_disks(NODES, "mkdir {0} && mkfs.ext4 -q -b 4096 -I 256 {0}.img 400M && mount -o loop {0}.img {0}")
    stack.callback(on_disks, NODES, "umount -l {0}")
    fleet.create(NODES)
    write("old")
    ((*older, intact),) = kit.shards().values()
    fleet.signal(NODES, signal.SIGSTOP)
    on_disks(older, "sync -f {0} && cp --sparse=always {0}.img {0}.old")
    fleet.signal(NODES, signal.SIGCONT)
    write("new")
    fleet.kill(NODES, power=True)
    on_disks(older, "umount -l {0} && mount -o loop {0}.old {0}")
    fleet.start([intact, *older] if kit.CONTROL else older)
    if not kit.CONTROL:
        assert kit.until(lambda: read() == "old", 60), read()
        fleet.start([intact])
    assert kit.until(lambda: all(kit.ask(port, "PING") for port in NODES), 30)
    time.sleep(6)
    stale = kit.until(lambda: read() == "old", 5)
    kit.end(not stale, f"'new' was acknowledged, its intact copy is back, and GET gives {read()!r}")
