"""The faults of networks, disks and power, which need a machine for each node."""

import contextlib
import signal
import time

from audit_faults import Faults
from audit_nodes import say, tool
from audit_rounds import Cost
from audit_wire import ask

TRANSIENT = ["kill", "restart", "pause", "isolate", "deafen", "mute", "revive"]


class MachineFaults(Faults):
    def _others(self, nodes):
        return [node for node in self.nodes.addresses if node not in nodes]

    def _node_or_rack(self):
        return (self.rng.random() < 0.5 and self._rack()) or [self._pick("primary", "primary", "replica")]

    def _separate(self, side, other):
        self.nodes.cut(side, other)
        self.nodes.cut(other, side)

    def _ride_out(self):
        """Every slot takes writes while the network's fault lasts."""
        time.sleep(0.2)
        self._expect_writes()
        time.sleep(self.rng.uniform(0, 3))
        self._expect_writes()
        self.nodes.heal()

    def _cut_power(self, nodes):
        keep_rings = self.rng.random() < 0.3
        self.nodes.cut_power(nodes, keep_rings)

    def _crash_all(self):
        if "ack-after=memory" not in self.nodes.settings and self.rng.random() < 0.5:
            self._cut_power(self.nodes.addresses)
            self.nodes.heal()
        else:
            super()._crash_all()

    def _after_blackout(self, nodes):
        self.nodes.heal()
        self.nodes.start(*self.rng.sample(nodes, len(nodes)))
        return None if "ack-after=memory" not in self.nodes.settings else Cost.UNSYNCED_WRITES

    def partition(self):
        side = self._node_or_rack()
        self._separate(side, self._others(side))
        self._ride_out()

    def one_way(self):
        side = self._node_or_rack()
        self.nodes.cut(*self.rng.sample([side, self._others(side)], 2))
        self._ride_out()

    def partial(self):
        """A node loses one or both of its shard's other copies, and no one else."""
        node, *mates = self._copies()[1]
        self._separate([node], mates[: self.rng.choice([1, 2])])
        self._ride_out()

    def partial_racks(self):
        """Two racks lose each other, and both still reach the third."""
        self._separate(*(self.nodes.addresses[rack::3] for rack in self.rng.sample(range(3), 2)))
        self._ride_out()

    def shatter(self):
        """No side has a majority."""
        for rack in range(3):
            side = self.nodes.addresses[rack::3]
            self.nodes.cut(side, self._others(side))
        time.sleep(self.rng.uniform(0.5, 5))
        self.nodes.heal()

    def lossy_network(self):
        self.nodes.cut(self.nodes.addresses, self.nodes.addresses, self.rng.choice([2, 10, 30]))
        time.sleep(4)
        self.nodes.heal()

    def power_cut(self):
        victims = self._node_or_rack()
        self._cut_power(victims)
        if self.rng.random() < 0.7:
            self._expect_writes()
        self.nodes.heal()
        self.nodes.start(*victims)

    def shard_blackout(self):
        victims = self._copies()[1]
        self._cut_power(victims)
        return self._after_blackout(victims)

    def blackout(self):
        self._cut_power(self.nodes.addresses)
        return self._after_blackout(self.nodes.addresses)

    def blackout_amid_change(self):
        """The power goes during a resharding or a catch-up, and again during the start that follows."""
        node = self._pick("primary", "replica")
        if self.rng.random() < 0.5:
            self._begin_resharding(node)
        else:
            self.nodes.stop(signal.SIGKILL, node)
            self._expect_writes()
            self.nodes.spoil(node, "empty", self.rng)
            self.nodes.start(node)
        time.sleep(self.rng.uniform(0, 0.7))
        if (cost := self.blackout()) or self.rng.random() < 0.5:
            return cost
        time.sleep(self.rng.uniform(0, 1.5))
        return self.blackout()

    def dead_machine(self):
        """After a blackout one copy's machine stays dark, and `quorate recover` goes on without it."""
        if "ack-after=memory" in self.nodes.settings:
            return
        seated = {node["address"] for node in self.status["nodes"] if node["seat"]}
        copies = self._copies()[1]
        if len(seated - set(copies)) < self.status["roll"]["majority"]:
            return
        self.nodes.cut_power(copies, keep_rings=False)
        self.nodes.heal()
        self.nodes.start(*copies[1:])
        time.sleep(3)
        tool("recover", copies[1], "--yes")
        self._expect_writes()
        self.nodes.start(copies[0])

    def full_disk(self):
        with self._disk_full(self._pick("primary", "replica")):
            time.sleep(2)
            self._expect_writes()

    def hand_over_past_a_full_disk(self):
        """One replica asks for the shard while the other holds up its writes."""
        shard, copies = self._copies()
        primary = self._address_of(shard["primary"])
        stuck, heir, *_ = (node for node in copies if node != primary)
        with self._disk_full(stuck):
            time.sleep(self.rng.uniform(0, 2))
            self._strike("hand over", heir, None)
            self._expect_writes()

    @contextlib.contextmanager
    def _disk_full(self, node):
        filler = self.nodes.fill_disk(node)
        try:
            yield
        finally:
            filler.unlink(missing_ok=True)
            self.nodes.sync_folder(filler.parent)

    def broken_disk(self):
        node = self._pick("primary", "replica")
        self.nodes.break_disk(node)
        time.sleep(2)
        self._expect_writes()
        assert self.nodes.processes[node].poll() is None, f"{node} ended by itself"
        self.nodes.stop(signal.SIGKILL, node)
        self.nodes.remount(node)
        self.nodes.start(node)

    def mayhem(self):
        """Overlapping faults, mostly on one shard, none of which harms a folder or a ring."""
        self._overlap(TRANSIENT)

    def havoc(self):
        """The same amid planned work, with power cuts and full disks too."""
        self._overlap([*TRANSIENT, "power", "power", "fill", "terminate", "hand over", "reshard", "reshard"])
        return Cost.NOTHING if "ack-after=memory" not in self.nodes.settings else Cost.UNSYNCED_WRITES

    def _overlap(self, faults):
        copies = self._copies()[1]
        with contextlib.ExitStack() as repairs:
            for _ in range(self.rng.randrange(3, 2 + len(faults))):
                node = self.rng.choice(self.rng.choice([copies, copies, self.nodes.addresses]))
                fault = self.rng.choice(faults) if node in self.nodes.processes else "start"
                say(f"  {fault} {node}")
                self._strike(fault, node, repairs)
                time.sleep(self.rng.choice([0, 0.05, 0.3, 0.7, 1, 2]))
        self.nodes.revive()

    def _strike(self, fault, node, repairs):
        some = self.rng.sample(self._others([node]), self.rng.randrange(3, len(self.nodes.addresses)))
        match fault:
            case "start":
                self.nodes.start(node)
            case "kill" | "restart":
                self.nodes.stop(signal.SIGKILL, node)
                self.nodes.start(*[node] * (fault == "restart"))
            case "pause":
                self.nodes.signal(signal.SIGSTOP, node)
            case "isolate":
                self._separate([node], self._others([node]))
            case "deafen":
                self.nodes.cut(some, [node])
            case "mute":
                self.nodes.cut([node], some)
            case "revive":
                self.nodes.revive()
            case "power":
                self._cut_power([node])
                self.nodes.heal()
            case "fill":
                repairs.enter_context(self._disk_full(node))
            case "terminate":
                self.nodes.signal(signal.SIGCONT, node)
                self.nodes.stop(signal.SIGTERM, node)
            case "hand over":
                with contextlib.suppress(OSError):
                    ask(node, "CLUSTER", "FAILOVER", timeout=0.05)
            case "reshard":
                with contextlib.suppress(OSError):
                    self._begin_resharding(node, timeout=0.5)
