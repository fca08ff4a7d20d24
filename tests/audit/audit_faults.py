"""The faults that any user can cause to a local cluster."""

import contextlib
import math
import signal
import time

from audit_gateway_judge import slowest
from audit_nodes import say, tool, wait_for
from audit_rounds import Cost
from audit_wire import Failure, ask, serves

# In these episodes every shard keeps a majority of its copies, so a gateway's clients may see no error at all.
SURVIVED = """kill kill_rack pause pause_rack stutter stutter_rack old_folder empty_folder corrupt_folder cut_folder
hand_over terminate drain drain_rack rolling_restart forget reshard partition one_way partial partial_racks power_cut
full_disk broken_disk stuck_disk vanish flicker slow_machine lossy_machine deposed stop_gateway
stop_gateway_in_failover endless_script rotate_secret rotate_certificates clock_step long_pause kill_zone pause_zone
cut_off_zone drain_zone kill_primary_zone flood_and_kill flood_and_reshard flood_gateway_and_kill flood_gateway_and_cut
standby_faults lose_region""".split()


class Faults:
    """Each public method is one episode. It begins at full strength, and restarts all that it stopped.

    One that may leave the cluster in need of `quorate recover` returns what that may cost.
    """

    def __init__(self, nodes, load, rng):
        self.nodes, self.load, self.rng, self.status = nodes, load, rng, None

    def play(self, name):
        say(name)
        self.status = self.nodes.settle()
        span = [time.monotonic(), math.inf]
        self.load.hard_times += [span] * (name not in SURVIVED)
        if cost := getattr(self, name)():
            return cost
        self.nodes.settle()
        self._expect_writes(gateways=self.nodes.gateways)
        span[1] = time.monotonic()
        say(f"  {name}: the longest wait at a gateway was {slowest(self.load.ops, span[0]):.2f} s")
        return None

    @classmethod
    def episodes(cls):
        return [name for name in dir(cls) if not name.startswith("_") and name not in ("play", "episodes")]

    def _expect_writes(self, tags=None, seconds=10, gateways=None):
        """On each slot, and also through each of `gateways`: by default the steady one."""
        since, last, tags = time.monotonic(), self.load.last_write, tags or self.load.tags
        wait_for(lambda: all(last.get(tag, 0) > since for tag in tags), "write on each slot", seconds)
        due = [(tag, f"gateway {g}") for tag in tags for g in gateways or self.nodes.gateways[:1]]
        left = since + seconds - time.monotonic()
        wait_for(lambda: all(last.get(key, 0) > since for key in due), "write through each gateway", left)
        if (waited := time.monotonic() - since) > 3:
            say(f"  writes resumed only after {waited:.1f} s")

    def _pick(self, *roles):
        node = self.rng.choice([n for n in self.status["nodes"] if n["role"] in roles])
        say(f"  {node['address']}, {node['role']} of shard {node['shard']}")
        return node["address"]

    def _running(self):
        return self.rng.choice([node for node in self.nodes.addresses if node in self.nodes.processes])

    def _shard_of(self, tag):
        return next(shard for shard in self.status["shards"] if serves(shard["slots"], tag))

    def _address_of(self, node_id):
        return next(node["address"] for node in self.status["nodes"] if node["id"] == node_id)

    def _crash(self, *victims):
        self.nodes.stop(signal.SIGKILL, *victims)
        self._expect_writes()
        self.nodes.start(*victims)

    def _save(self, node):
        self.nodes.save(node)
        self._expect_writes()
        self.status = self.nodes.settle()

    def _copies(self):
        """The nodes of one shard, in a random order."""
        shard = self.rng.choice([shard for shard in self.status["shards"] if shard["slot_count"]])
        copies = [n["address"] for n in self.status["nodes"] if n["id"] in shard["in_sync"]]
        say(f"  shard {shard['shard']} on {copies}")
        return shard, self.rng.sample(copies, len(copies))

    def _restart_with(self, how):
        node = self._pick("primary")
        self._save(node)
        self.nodes.stop(signal.SIGKILL, node)
        self.nodes.spoil(node, how, self.rng)
        self.nodes.start(node)

    def kill(self):
        self._crash(self._pick("primary"))

    def kill_rack(self):
        if victims := self._rack():
            self._crash(*victims)

    def _rack(self):
        """A rack's nodes, unless the cluster is placed so that it need not survive their loss."""
        rack = self.nodes.rack(self._pick("primary"))
        victims = [n for n in self.status["nodes"] if n["rack"] == rack]
        survivors = len(self.status["roll"]["seats"]) - sum(n["seat"] for n in victims)
        shards = [n["shard"] for n in victims if n["role"] in ("primary", "replica")]
        if survivors >= self.status["roll"]["majority"] and len(shards) == len(set(shards)):
            return [n["address"] for n in victims]
        return []

    def pause(self):
        node = self._pick("primary")
        self.nodes.signal(signal.SIGSTOP, node)
        self._expect_writes()
        self.nodes.signal(signal.SIGCONT, node)

    def long_pause(self):
        """Patient clients are still waiting at the old primary when it wakes."""
        node, since = self._pick("primary"), time.monotonic()
        self.nodes.signal(signal.SIGSTOP, node)
        self._expect_writes()
        time.sleep(since + 20 - time.monotonic())
        self.nodes.signal(signal.SIGCONT, node)

    def stutter(self):
        """Pauses of about the node timeout, which end in the middle of elections."""
        for _ in range(4):
            node = self._pick("primary", "replica")
            self.nodes.signal(signal.SIGSTOP, node)
            time.sleep(self.rng.uniform(0.5, 1))
            self.nodes.signal(signal.SIGCONT, node)

    def old_folder(self):
        self._restart_with("old")

    def empty_folder(self):
        self._restart_with("empty")

    def corrupt_folder(self):
        self._restart_with("corrupt")

    def cut_folder(self):
        self._restart_with("cut")

    def last_copy(self):
        """Two copies lose everything. The third is enough, if the roll keeps its majority."""
        seated = {node["address"] for node in self.status["nodes"] if node["seat"]}
        victims = self._copies()[1][:2]
        if len(seated - set(victims)) >= self.status["roll"]["majority"]:
            self.nodes.stop(signal.SIGKILL, *victims)
            time.sleep(self.rng.choice([0, 0.3, 2]))
            for node in victims:
                self.nodes.spoil(node, "empty", self.rng)
            self.nodes.start(*victims)

    def dead_shard(self):
        """It fails only its own slots."""
        shard, victims = self._copies()
        self.nodes.stop(signal.SIGKILL, *victims)
        for _ in range(3):
            self._expect_writes([tag for tag in self.load.tags if not serves(shard["slots"], tag)], 3)
            time.sleep(0.5)
        self.nodes.start(*victims)

    def kill_in_catch_up(self):
        first, second = self._copies()[1][:2]
        self.nodes.stop(signal.SIGKILL, first)
        self._expect_writes()
        self.nodes.spoil(first, "empty", self.rng)
        self.nodes.start(first)
        time.sleep(self.rng.uniform(0, 0.5))
        victim = self.rng.choice([first, second])
        self.nodes.stop(signal.SIGKILL, victim)
        self.nodes.start(victim)

    def two_old_folders(self):
        """Beyond what the cluster must mend by itself. But it may not serve old data, and the third copy is whole."""
        *victims, whole = self._copies()[1]
        for node in victims:
            self.nodes.save(node)
        time.sleep(1)
        self._expect_writes()
        if not any(
            n["address"] == whole and n["role"] in ("primary", "replica")
            for n in self.nodes.settle()["nodes"]
        ):
            return None
        self._stop_all()
        for node in victims:
            self.nodes.spoil(node, "old", self.rng)
        self.nodes.start(*(node for node in self.nodes.addresses if node != whole))
        time.sleep(self.rng.choice([0, 4, 4]))
        self.nodes.start(whole)
        return Cost.NOTHING

    def lost_racks(self):
        """Two racks of three lose everything, and with them the roll. The third has a copy of each shard."""
        rack = self.nodes.rack(self._pick("primary", "replica"))
        left = {
            n["shard"]
            for n in self.status["nodes"]
            if n["rack"] == rack and n["role"] in ("primary", "replica")
        }
        if any(shard["slot_count"] and shard["shard"] not in left for shard in self.status["shards"]):
            return None
        victims = [node for node in self.nodes.addresses if self.nodes.rack(node) != rack]
        self.nodes.signal(signal.SIGSTOP, *victims)
        self.nodes.stop(signal.SIGKILL, *victims)
        for node in victims:
            self.nodes.spoil(node, "empty", self.rng)
        self.nodes.start(*victims)
        return Cost.NOTHING

    def _crash_all(self):
        self.nodes.stop(signal.SIGKILL, *self.nodes.addresses)

    def _stop_all(self):
        if self.rng.random() < 0.4:
            self.nodes.stop(signal.SIGINT, *self.nodes.addresses)
        else:
            self._crash_all()

    def hand_over(self):
        with self._planned():
            ask(self._pick("replica"), "CLUSTER", "FAILOVER")

    def cold_start(self):
        self.nodes.stop(
            self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]), *self.nodes.addresses
        )
        self.nodes.start(*self.rng.sample(self.nodes.addresses, len(self.nodes.addresses)))

    def cold_start_damaged(self):
        """One replica of each shard is spoiled. Voters keep their folders, as a small roll needs."""

        def replicas():
            return [n for n in self.status["nodes"] if n["role"] == "replica" and not n["seat"]]

        chosen = {n["shard"]: n["address"] for n in replicas()}.values()
        for node in chosen:
            self._save(node)
        victims = {n["shard"]: n["address"] for n in replicas() if n["address"] in chosen}.values()
        self._crash_all()
        for node in victims:
            self.nodes.spoil(node, self.rng.choice(["old", "empty", "corrupt", "cut"]), self.rng)
        self.nodes.start(*self.nodes.addresses)

    def terminate(self):
        node = self._pick("primary", "replica")
        with self._planned():
            self.nodes.stop(signal.SIGTERM, node)
            self.nodes.start(node)

    def terminate_many(self):
        """A shard's copies or every node get SIGTERM at about the same time, as from a careless script."""
        victims = self.rng.choice([self._copies()[1], self.nodes.addresses])
        for node in victims:
            self.nodes.signal(signal.SIGTERM, node)
            time.sleep(self.rng.choice([0, 0, 0.05, 0.3]))
        self.nodes.stop(0, *victims)
        self.nodes.start(*self.rng.sample(victims, len(victims)))

    def drain_rack(self):
        node = self._pick("primary")
        with self._planned():
            tool("drain", node, "--rack", self.nodes.rack(node))
            tool("drain", node, "--rack", self.nodes.rack(node), "--undo")

    def rolling_restart(self):
        """One rack, as the manual upgrades it."""
        rack = self.nodes.rack(self._pick("primary", "replica"))
        self._restart_in_turn([node for node in self.nodes.addresses if self.nodes.rack(node) == rack])

    def _restart_in_turn(self, nodes):
        with self._planned():
            for node in nodes:
                self.nodes.stop(signal.SIGTERM, node)
                self.nodes.start(node)
                tool("wait", node)

    def forget(self):
        """A dead primary is forgotten, and comes back after all with its folder."""
        node = self._pick("primary")
        guide = next(other for other in self.nodes.addresses if other != node)
        self.nodes.stop(signal.SIGKILL, node)
        self._expect_writes()
        request = ("QUORATE", "FORGET", f'{{"node": "{node}"}}')
        wait_for(lambda: not isinstance(ask(guide, *request), Failure), "forgetting", 10)
        time.sleep(self.rng.choice([0, 1]))
        self.nodes.start(node)

    def drain(self):
        node = self._pick("primary")
        with self._planned():
            tool("drain", node, "--node", node)
            tool("drain", node, "--node", node, "--undo")

    def reshard(self):
        with self._planned():
            tool("reshard", self._pick("primary"), "--shards", self._other_size(), "--yes")

    def reshard_crash(self):
        node = self._pick("primary")
        self._begin_resharding(node)
        time.sleep(self.rng.uniform(0, 0.5))
        self.rng.choice([self.kill, self.pause, self.cold_start])()

    def _begin_resharding(self, node, timeout=10):
        ask(
            node,
            "QUORATE",
            "RESHARD",
            f'{{"shards": {self._other_size()}, "confirm": true}}',
            timeout=timeout,
        )

    def _other_size(self):
        serving = sum(shard["slot_count"] > 0 for shard in self.status["shards"])
        return self.rng.choice([n for n in range(2, len(self.nodes.addresses) // 3 + 1) if n != serving])

    @contextlib.contextmanager
    def _planned(self):
        since = time.monotonic()
        yield
        for op in list(self.load.ops):
            if op.start > since and str(op.reply).startswith("INDOUBT"):
                self.load.complaints.append(f"planned: {op}")
