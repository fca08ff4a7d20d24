"""Gives each local node a machine of its own, which can be cut off or lose power. Needs root.

A machine is a network namespace on a bridge, an ext4 file system in an image file, and a folder for rings. A power
cut shuts the file system down without flushing its journal, so unsynced data, names and renames are really lost.
"""

import contextlib
import fcntl
import functools
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path

from audit_nodes import Nodes, say, wait_for

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
DISK_BYTES = 300 << 20


def run(script):
    subprocess.run(["sh", "-ec", script], check=True)


def enter_private_namespaces():
    """Runs this program afresh where its mounts, links and processes end with it."""
    if os.getpid() != 1:
        os.environ["QUORATE_PASSWORD"] = "audit"
        unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])


@functools.cache
def lay_network():
    """Once, since the machines of every cluster share the bridge."""
    run("""mount -t tmpfs tmpfs /run; ip link set lo up
        ip link add name hub type bridge; ip address add 10.9.0.254/24 dev hub; ip link set hub up
        nft add table bridge faults; nft 'add chain bridge faults cuts { type filter hook forward priority 0; }'
        ip link add name late type veth peer name late-hub; ip link set late up; ip link set late-hub master hub up""")


class Machines(Nodes):
    own_host = "10.9.0.254"

    def __enter__(self):
        lay_network()
        run(f"cc -O2 -shared -fPIC -o {self.folder}/clock.so {Path(__file__).with_name('audit_clock.c')}")
        for node in self.addresses + self.gateways:
            name = self.name(node)
            self._clock(node).write_bytes(bytes(8))
            run(f"""ip netns add {name}; ip link add name {name} type veth peer name wire netns {name}
                ip link set {name} master hub up; ip -n {name} link set lo up; ip -n {name} link set wire up
                ip -n {name} address add {node.split(":")[0]}/24 dev wire""")
        for node in self.addresses:
            disk = self.home(node).parent
            disk.mkdir()
            run(f"truncate -s {DISK_BYTES} {disk}.img; mkfs.ext4 -q -b 4096 -m 0 {disk}.img")
            self._mount(node)
        return super().__enter__()

    def host(self, index):
        return f"10.9.0.{index + 1}"

    def home(self, node):
        return self.folder / self.name(node) / "data"

    def enter(self, node):
        """The words that run a program on this node's machine."""
        return ["nsenter", f"--net=/run/netns/{self.name(node)}"]

    def command(self, node):
        enter = [*self.enter(node), "env"]
        enter += [f"LD_PRELOAD={self.folder.resolve()}/clock.so", f"AUDIT_CLOCK={self._clock(node)}"]
        if node in self.gateways:
            return [*enter, *super().command(node)]
        self._rings(node).mkdir(exist_ok=True)
        return [*enter, *super().command(node), "--ring-folder", self._rings(node)]

    def spoil(self, node, how, rng):
        super().spoil(node, how, rng)
        run(f"sync --file-system {self.home(node).parent}")

    def revive(self):
        self.heal()
        super().revive()

    def cut(self, senders, receivers, percent=100):
        """Drops packets between nodes, one way. Clients still reach them all."""
        source, target = (",".join(node.split(":")[0] for node in side) for side in (senders, receivers))
        chance = f"numgen random mod 100 < {percent}" * (percent < 100)
        run(f"nft 'add rule bridge faults cuts ip saddr {{{source}}} ip daddr {{{target}}} {chance} drop'")

    def heal(self):
        run("nft flush chain bridge faults cuts")

    @contextlib.contextmanager
    def delayed(self, node, seconds):
        """Every packet to or from the node takes this much longer."""
        name = self.name(node)
        say(f"  {node} is {seconds} s away")
        command = [sys.executable, Path(__file__).with_name("audit_delay.py"), name, "late", str(seconds)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as relay:
            try:
                assert relay.stdout.readline(), "the relay did not start"
                run(f"ip link set {name} nomaster")
                yield
            finally:
                relay.kill()
                relay.wait()
                run(
                    f"ip link set {name} master hub; ip link set late-hub nomaster; ip link set late-hub master hub"
                )

    @contextlib.contextmanager
    def frozen(self, nodes):
        """Every write to these nodes' disks waits."""
        with contextlib.ExitStack() as thaw:
            for disk in (self.home(node).parent for node in nodes):
                run(f"fsfreeze --freeze {disk}")
                thaw.callback(run, f"fsfreeze --unfreeze {disk}")
            yield

    def set_clocks(self, nodes, seconds):
        """These machines' wall clocks are from now on this far ahead."""
        for node in nodes:
            with open(self._clock(node), "r+b") as clock:
                clock.write(struct.pack("l", seconds))

    def cut_power(self, nodes, keep_rings):
        """The machines fall silent together. `start` brings them back."""
        say(f"  {len(nodes)} lose power, and their rings are {'left' if keep_rings else 'gone'}")
        self.signal(signal.SIGSTOP, *nodes)
        for node in nodes:
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED)
            self.break_disk(node)
        self.cut(nodes, self.addresses + self.gateways)
        self.stop(signal.SIGKILL, *nodes)
        for node in nodes:
            self.remount(node)
            if not keep_rings:
                shutil.rmtree(self._rings(node))

    def break_disk(self, node):
        """From now on every write and sync fails."""
        disk = os.open(self.home(node).parent, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk)

    def fill_disk(self, node):
        """Returns the file that takes up the space."""
        filler = self.home(node).parent / "filler"
        subprocess.run(["fallocate", "-l", str(DISK_BYTES), filler], stderr=subprocess.DEVNULL)
        return filler

    def sync_folder(self, path):
        """Or a power cut would bring back a file that was deleted."""
        run(f"sync {path}")

    def save_disk(self, node):
        """Takes a snapshot of the whole disk, to which `remount` can roll it back."""
        disk = self.home(node).parent
        with self.frozen([node]):
            run(f"cp --sparse=always {disk}.img {disk}.snapshot")

    def remount(self, node, roll_back=False):
        unmount = ["umount", "--quiet", self.home(node).parent]
        wait_for(lambda: subprocess.run(unmount, stderr=subprocess.DEVNULL).returncode == 0, "unmount", 30)
        if roll_back:
            disk = self.home(node).parent
            os.replace(f"{disk}.snapshot", f"{disk}.img")
        self._mount(node)

    def _mount(self, node):
        disk = self.home(node).parent
        run(f"mount -o loop,discard,commit=300 {disk}.img {disk}")

    def _clock(self, node):
        return Path("/run") / f"clock-{self.name(node)}"

    def _rings(self, node):
        return Path("/run") / f"rings-{self.name(node)}"
