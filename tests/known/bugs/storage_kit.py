"""A fleet whose nodes can have disks of their own, which lose their unsynced writes in a power cut."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

if "STORAGE_OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "STORAGE_OWN_MOUNTS": "1"}
    )
import kit
from kit import C, until


def run(*argv):
    subprocess.run(list(map(str, argv)), check=True)


def at(port):
    return f"127.0.0.1:{port}"


def status(port):
    c = C(port, 3)
    try:
        return json.loads(c("QUORATE", "STATUS"))
    finally:
        c.close()


class Machines(kit.Fleet):
    def __enter__(self):
        self.mounted = set()
        return super().__enter__()

    def __exit__(self, *how):
        self.kill(list(self.procs))
        for p in list(self.mounted):
            self.unmount(p)
        super().__exit__(*how)

    def image(self, p, name="disk"):
        return self.root / f"{p}.{name}.img"

    def give_disks(self, ports, size="400M"):
        for p in ports:
            (self.root / str(p)).mkdir(exist_ok=True)
            self.image(p).unlink(missing_ok=True)
            run("truncate", "-s", size, self.image(p))
            run("mkfs.ext4", "-q", "-b", 4096, "-I", 256, self.image(p))
            self.mount(p)

    def mount(self, p):
        run("mount", "-o", "loop,commit=600,noinit_itable", self.image(p), self.root / str(p))
        self.mounted.add(p)

    def unmount(self, p):
        assert until(
            lambda: subprocess.run(["umount", self.root / str(p)], capture_output=True).returncode == 0, 20
        )
        self.mounted.remove(p)

    def snapshot(self, p, name):
        """What the disk holds now. The node must be stopped or paused."""
        run("cp", "--sparse=always", self.image(p), self.image(p, name))

    def put_back(self, p, name):
        self.unmount(p)
        self.image(p, name).rename(self.image(p))
        self.mount(p)

    def power_cut(self, ports):
        self.signal(ports, 19)
        time.sleep(0.15)
        own = [p for p in ports if p in self.mounted]
        for p in own:
            self.snapshot(p, "cut")
        self.kill(ports, power=True)
        for p in own:
            self.put_back(p, "cut")

    def log(self, p):
        return (self.root / f"{p}.log").read_text(errors="replace")


def start_with_slow_syncs(fleet, ports, seconds):
    """Returns a file for each node. While that file exists, each of the node's syncs takes that long."""
    library = fleet.root / "slow_sync.so"
    run("c++", "-shared", "-fPIC", "-o", library, Path(__file__).parents[3] / "bench/slow_sync.cpp")
    switches = {p: fleet.root / f"slow-{p}" for p in ports}
    for p, switch in switches.items():
        fleet.env = {"LD_PRELOAD": library, "SLOW_SYNC_US": str(int(seconds * 1e6)), "SLOW_SYNC_IF": switch}
        fleet.start([p])
    return switches


def slow_full_copies(ports, rate=400):
    """Caps each link that those nodes dial, once it has brought them 2 MB, at `rate` KB a second."""
    text = (
        "table ip slow {\nchain out { type filter hook output priority 0;\n"
        f"meta skgid {{{','.join(map(str, ports))}}} tcp dport 19000-19999 ct mark set 2\n}}\n"
        "chain in { type filter hook input priority 0;\n"
        f"ct mark 2 ct direction reply ct reply bytes > 2000000 limit rate over {rate} kbytes/second drop\n}}\n}}"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def fill(port, megabytes, prefix="filler"):
    c = C(port)
    for i in range(megabytes):
        assert set(c.pipeline([("SET", f"{prefix}:{i}:{j}", os.urandom(32768)) for j in range(32)])) == {"OK"}
    c.close()
