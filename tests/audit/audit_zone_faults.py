"""A cluster in three zones of two racks, and the loss of a zone."""

import signal

from audit_gray_faults import AllFaults
from audit_machines import Machines
from audit_nodes import say, tool, wait_for
from audit_wire import admin


class ZonedMachines(Machines):
    def labels(self, node):
        zone, rack = self.rack(node).split("/")
        return ["--zone", zone, "--rack", rack]

    def rack(self, node):
        place = self.addresses.index(node)
        return f"z{place % 3}/r{place % 2}"


class ZoneFaults(AllFaults):
    def _zone(self):
        """The nodes of the zone with the most primaries, once status says that its loss would stop no writes."""

        def spread():
            self.status = admin(self._running(), "STATUS")
            return not self.status["weak_spots"]

        wait_for(spread, "layout without a weak spot", 60)
        zones = [node["zone"] for node in self.status["nodes"] if node["role"] == "primary"]
        zone = max(zones, key=zones.count)
        say(f"  zone {zone}, with {zones.count(zone)} primaries")
        self.load.tally["primaries in lost zones"] += zones.count(zone)
        return [node["address"] for node in self.status["nodes"] if node["zone"] == zone]

    def kill_zone(self):
        self._crash(*self._zone())

    def pause_zone(self):
        victims = self._zone()
        self.nodes.signal(signal.SIGSTOP, *victims)
        self._expect_writes()
        self.nodes.signal(signal.SIGCONT, *victims)

    def cut_off_zone(self):
        side = self._zone()
        self._separate(side, self._everyone_but(side))
        self._ride_out()

    def drain_zone(self):
        with self._planned():
            tool("drain", self._running(), "--zone", "z1")
            tool("drain", self._running(), "--zone", "z1", "--undo")

    def kill_primary_zone(self):
        """Every primary dies at once."""

        def gathered():
            nodes = admin(self._running(), "STATUS")["nodes"]
            return all(node["zone"] == "z0" for node in nodes if node["role"] == "primary")

        self._set("primary-zone", "z0")
        wait_for(gathered, "move of every primary to one zone", 90, pause=0.5)
        self.kill_zone()
        self._set("primary-zone", "--reset")
