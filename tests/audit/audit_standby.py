"""A second cluster follows the first, swaps roles with it, and is at last promoted without it."""

import contextlib
import math
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from audit_gray_faults import AllFaults
from audit_load import under_once
from audit_machines import Machines
from audit_model import SCRIPT, as_script, draw_read
from audit_nodes import QUORATE, Nodes, say, succeeds, tool, wait_for
from audit_wide import WideRounds, WideTraffic
from audit_wire import Client, ask


class StandbyMachines(Machines):
    def host(self, index):
        return super().host(100 + index)


class StaleClient(Client):
    greeting = [("STALEREADS",)]


class PairedTraffic(WideTraffic):
    def __init__(self, addresses, standby, **options):
        super().__init__(addresses, **options)
        self.standby, self.confirmed, self.last_confirmed = standby, [], {}

    def start(self, load_scripts=True):
        super().start(load_scripts)
        for tag in self.tags:
            for client in (Client(self.addresses, 5), self.through(self.gateways[0])):
                self._spawn(self._repeat, client, tag, self._confirm, self.pause)
            for addresses in (self.standby.addresses, self.standby.gateways):
                self._spawn(self._repeat, StaleClient(addresses, 3, "stale"), tag, self._read_stale, 0.05)

    def await_confirmations(self):
        since, last = time.monotonic(), self.last_confirmed
        wait_for(lambda: all(last.get(tag, 0) > since for tag in self.tags), "confirmed writes", 30)

    def _confirm(self, client, tag, rng):
        """A write and WAITSTANDBY. Under ONCE, a new connection may repeat the write and ask in its stead."""
        op = self._begin(tag, "list", True)
        write = ("RPUSH", f"{{{tag}}}list", op.token)
        request = rng.choice([write, under_once(op, write)])
        op.first_once = request != write
        if self._finish(op, client.label, client.send([request])):
            if request != write:
                client.close()
            repeat = [request] * (request != write)
            replies = client.send([*repeat, ("WAITSTANDBY", rng.choice([1, 20, 500]))])
            if replies == [op.reply] * len(repeat) + [1]:
                self.confirmed.append(op)
                self.last_confirmed[tag] = op.start

    def _read_stale(self, client, tag, rng):
        """It may show any state that the slot has had, so it is judged as a read that began long ago."""
        op = self._begin(tag, "mixed", False)
        op.start, op.steps = 0, draw_read(rng)
        self._transact(client, op, [as_script(tag, ("EVAL_RO", SCRIPT), [("LLEN", "mixed"), *op.steps])])


def check_confirmed(confirmed, contents):
    kept = {token for (_, kind), tokens in contents.items() if kind == "list" for token in tokens}
    return [f"standby: the promotion lost the confirmed {op}" for op in confirmed if op.token not in kept]


class PairedRounds(WideRounds):
    """A round must end with the episode `lose_region`."""

    kind_of_load = PairedTraffic

    def _check_backup(self, present):
        load, standby = self.load, self.load.standby
        promoted = load.read_back(standby.addresses)
        torn = self.judge(promoted, dict.fromkeys(load.tags, -math.inf))
        torn += load.check_onces(promoted, standby.addresses)
        torn += self._turn_round(present, promoted)
        self.totals["confirmed"] += len(load.confirmed)
        acknowledged = [op for op in load.ops if op.kind == "list" and op.token and op.outcome == "ok"]
        load.must_find("standby", check_confirmed(acknowledged[-1:], promoted))
        present.update(promoted)
        return check_confirmed(load.confirmed, promoted) + [f"standby: {finding}" for finding in torn]

    def _turn_round(self, present, promoted):
        """The old source stops, its data is set aside whole, and it takes the promoted side's data."""
        old, new = self.addresses[0], self.load.standby.addresses[0]
        self.load.standby.heal()
        for tag in self.load.tags:
            wait_for(lambda t=tag: "STANDBY" in str(ask(self.load.gateways[0], "GET", t)), "stop", 30)
        aside = self.folder / f"set-aside-{self.totals['rounds']}"
        tool("standby", old, "--of", new, "--set-aside", aside)
        with Nodes(aside.with_suffix(".restored"), self.port + 1, 1, 0) as other:
            tool("restore", other.addresses[0], aside)
            if self.load.read_back(other.addresses) != present:
                yield "what was set aside is not what the old source had"
        tool("promote", old)
        if self.load.read_back() != promoted:
            yield "the old source, once turned round, differs from the promoted cluster"


class FaultsAtTheStandby(AllFaults):
    def _expect_writes(self, tags=None, seconds=10, gateways=None):
        self.load.await_confirmations()


class StandbyFaults(AllFaults):
    def _at_standby(self):
        faults = FaultsAtTheStandby(self.load.standby, self.load, self.rng)
        faults.status = self.load.standby.settle()
        return faults

    def standby_faults(self):
        for name in ("kill", "pause", "deposed", "reshard_crash", "blackout"):
            say(f"  at the standby: {name}")
            getattr(self._at_standby(), name)()
            self.load.await_confirmations()

    @contextlib.contextmanager
    def _either_side(self):
        """Direct clients try both clusters, whose answers join one history. The gateways answer STANDBY."""
        load, since = self.load, time.monotonic()
        load.addresses += load.standby.addresses
        load.rekeyed = math.inf  # A cursor of one cluster is not valid at the other.
        try:
            yield
            self.load.await_confirmations()
            self._expect_writes(gateways=self.nodes.gateways)
        finally:
            load.addresses[:] = self.nodes.addresses
            load.stops += [(since, time.monotonic(), gateway) for gateway in self.nodes.gateways]

    def _promote(self, cluster):
        wait_for(lambda: succeeds("promote", self.rng.choice(cluster.addresses)), "promotion", 60)

    def swap_roles(self):
        with self._either_side(), self._planned():
            tool("promote", self.load.standby.addresses[0])
            self.load.await_confirmations()
            tool("promote", self.nodes.addresses[0])

    def swap_roles_amid_faults(self):
        with self._either_side(), ThreadPoolExecutor() as pool:
            for target in (self.load.standby, self.nodes) * 2:
                self.status = self.nodes.settle()
                side = self.rng.choice([self, self._at_standby()])
                victim, fault = side._pick("primary"), self.rng.choice(["restart", "reshard"])
                promotion = pool.submit(self._promote, target)
                time.sleep(self.rng.uniform(0, 0.2))
                side._strike(fault, victim, None)
                promotion.result()
                self.load.await_confirmations()

    def interrupted_promotions(self):
        """Promotions of both sides run at once, and are killed part of the way."""
        with self._either_side():
            for _ in range(8):
                sides = self.rng.sample([self.nodes, self.load.standby], self.rng.choice([1, 2]))
                tools = [subprocess.Popen([QUORATE, "promote", side.addresses[0]]) for side in sides]
                time.sleep(self.rng.uniform(0.02, 0.4))
                for process in tools:
                    process.kill()
                    process.wait()
                time.sleep(0.3)
            self._promote(self.nodes)

    def lose_region(self):
        """The source is only cut off, so its clients go on writing and asking for confirmations."""
        standby = self.load.standby.addresses
        self.load.await_confirmations()
        self._separate(self.nodes.addresses, standby)
        faults = self._at_standby()
        faults._strike("restart", faults._pick("primary"), None)
        self.load.standby.settle()
        tool("promote", standby[0], "--source-gone", "--yes", enter=self.load.standby.enter(standby[0]))
        time.sleep(1)
