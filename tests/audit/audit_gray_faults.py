"""Machines that are slow, lossy or half gone, and networks that treat gateways differently from nodes."""

import base64
import contextlib
import os
import re
import signal
import time

from audit_access_faults import AccessFaults
from audit_machine_faults import MachineFaults
from audit_nodes import say, wait_for
from audit_wire import Failure, Link, admin, ask, serves


def check_frozen(idle, write, written):
    """The replies, or None, that came while no disk of the shard could sync."""
    if idle is None:
        yield "waited: a read of an idle key was not answered while the disks were stuck"
    if write is not None and not isinstance(write, Failure):
        yield f"unsynced: a write got {write} while the disks were stuck"
    if written == 1:
        yield "unsynced: a read saw a write that no disk had"


def clock_error(steps):
    """Wrong clocks move an expiry by a second at most. Only if they reach the median do their steps count."""
    steps = sorted(steps)
    middle = steps[(len(steps) - 1) // 2 : len(steps) // 2 + 1]
    return max(0, steps[-1]) - min(0, steps[0]) if any(middle) else 1


def tells_the_time(address):
    before, (seconds, micros), after = time.time(), ask(address, "TIME"), time.time()
    return before - 0.02 < int(seconds) + int(micros) / 1e6 < after + 0.02


def slow_confirmations(address):
    """How many replies have waited over 8 ms for this primary's replicas."""
    login = base64.b64encode(f"default:{os.environ['QUORATE_PASSWORD']}".encode()).decode()
    with contextlib.closing(Link(address, 3, login=False)) as link:
        link.socket.sendall(f"GET /metrics HTTP/1.0\r\nAuthorization: Basic {login}\r\n\r\n".encode())
        page = link.input.read().decode()
    counts = dict(re.findall(r'confirmation_wait_seconds_bucket{le="(.*)"} (\d+)', page))
    return int(counts["+Inf"]) - int(counts["0.008192"])


class AllFaults(MachineFaults, AccessFaults):
    def _everyone_but(self, side):
        return self._others(side) + self.nodes.gateways

    def vanish(self):
        """Gateways lose the machines too, so their requests and the replies vanish on the way."""
        side = self._node_or_rack()
        if self.rng.random() < 0.5:
            self.nodes.cut(side, self.nodes.gateways)
            time.sleep(0.1)
        self._separate(side, self._everyone_but(side))
        self._ride_out()

    def flicker(self):
        """A rack's switch drops out for moments, again and again."""
        side = self._rack()
        for _ in range(5 * bool(side)):
            self._separate(side, self._everyone_but(side))
            time.sleep(self.rng.uniform(0.03, 0.4))
            self.nodes.heal()
            time.sleep(self.rng.uniform(0, 0.5))

    def strand_gateway(self):
        """A gateway is cut off together with a primary or its rack."""
        side = self._node_or_rack()
        self._separate([*side, self.nodes.gateways[-1]], self._others(side))
        self._ride_out()

    def cut_gateway(self):
        """A gateway loses its requests or their replies, while a primary dies or slots move."""
        sides = [self.nodes.gateways[-1:], self.nodes.addresses]
        self.nodes.cut(*self.rng.sample(sides, 2), self.rng.choice([30, 100, 100]))
        self.rng.choice([self.kill, self.hand_over, self.reshard, self._expect_writes])()
        time.sleep(self.rng.choice([0, 1, 3]))
        self.nodes.heal()

    def slow_machine(self):
        """A copy whose every packet is late is routed around.

        The manual's bar is 34 ms where replicas often take 8.192 ms, which the nodes' histograms can show.
        On a noisier machine that delay may pass, and a larger one must then do.
        """
        node = self._pick("primary", "replica")
        for delay in self.rng.choice([[0.017, 0.075], [0.075]]):
            with self.nodes.delayed(node, delay):
                if not (noisy := self._await_eviction(node, may_stay=delay < 0.05)):
                    return self._expect_writes()
            say(f"  it may stay, since another shard had waits of over 8 ms in {noisy} s of 15")

    def _await_eviction(self, node, may_stay):
        """Returns 0 once it is out. If it rightly stays, the number of seconds in which a sound shard was slow too."""
        sick = next(n["id"] for n in self.status["nodes"] if n["address"] == node)
        shards = [shard for shard in self.status["shards"] if sick not in shard["in_sync"]]
        sound = self._address_of(max(shards, key=lambda shard: shard["slot_count"])["primary"])
        counts, since = {}, time.monotonic()

        def out():
            counts[second := int(time.monotonic() - since)] = slow_confirmations(sound)
            # The usual delay is that of the last six seconds.
            recent = {count for at, count in counts.items() if at >= second - 6}
            assert second < 6 or len(recent) > 3, f"{node} is still in sync after 6 s that were mostly quiet"
            return all(sick not in shard["in_sync"] for shard in admin(sound, "STATUS")["shards"])

        try:
            wait_for(out, "eviction of the slow copy", 15)
        except AssertionError:
            if may_stay and time.monotonic() > since + 15:
                return len(set(counts.values())) - 1
            raise
        say(
            f"  out after {time.monotonic() - since:.2f} s, with {len(set(counts.values())) - 1} noisy seconds"
        )
        return 0

    def lossy_machine(self):
        side, percent = [self._pick("primary", "replica")], self.rng.choice([3, 10, 30])
        self.nodes.cut(side, self._everyone_but(side), percent)
        self.nodes.cut(self._everyone_but(side), side, percent)
        time.sleep(2)
        self._ride_out()

    def slow_then_dead(self):
        """Another copy dies while the slow one is being dropped."""
        _, (slow, victim, *_) = self._copies()
        with self.nodes.delayed(slow, 0.05):
            time.sleep(self.rng.uniform(0.2, 2))
            self.nodes.stop(signal.SIGKILL, victim)
            time.sleep(1)
            self.nodes.start(victim)
            self._expect_writes()

    def deposed(self):
        """A primary is left with writes that no one else has. It must shed them, perhaps through a crash, and lead again."""
        node = self._pick("primary")
        self.nodes.cut([node], self._others([node]))
        time.sleep(0.2)
        self._expect_writes()
        self.nodes.heal()
        for _ in range(self.rng.randrange(3)):
            time.sleep(self.rng.choice([0, 0.05, 0.2, 0.5]))
            if self.rng.random() < 0.5:
                self.nodes.stop(signal.SIGKILL, node)
            else:
                self._cut_power([node])
                self.nodes.heal()
            self.nodes.start(node)
        self.nodes.settle()
        ask(node, "CLUSTER", "FAILOVER")

    def stuck_disk(self):
        with self.nodes.frozen([self._pick("primary", "replica")]):
            time.sleep(1)
            self._expect_writes()

    def stuck_disks(self):
        """While no copy can sync, no write is acknowledged or seen, and other reads go on."""
        shard, copies = self._copies()
        tag = next((tag for tag in self.load.tags if serves(shard["slots"], tag)), None)
        primary = self._address_of(shard["primary"])
        if not tag or shard["ack_after"] != "disk":
            return

        def reply(seconds, *command):
            with contextlib.suppress(TimeoutError), contextlib.closing(Link(primary, seconds)) as link:
                return link.send([command])[0]

        key = f"{{{tag}}}frozen{self.rng.random()}"
        with self.nodes.frozen(copies):
            write, idle = reply(0.2, "SET", key, 1, "EX", 60), reply(2, "EXISTS", f"{{{tag}}}begun")
            written = reply(0.2, "EXISTS", key)
            self.load.complaints += check_frozen(idle, write, written)

    def clock_step(self):
        """Some machines' clocks jump, the gateways' among them. A primary fails or slots move, and they jump back."""
        everyone = self.nodes.addresses + self.nodes.gateways
        steps = dict.fromkeys(self.nodes.addresses, 0)
        try:
            for _ in range(2):
                side = self.rng.sample(everyone, self.rng.choice([1, 4, 8]))
                step = self.rng.choice([-7200, -400, -2, 2, 400, 7200])
                if "QUORATE_TLS" in os.environ:
                    step = abs(step)  # The certificates would not be valid yet.
                say(f"  {side} are {step} s ahead")
                steps |= {node: step for node in side if node in steps}
                self.load.eras.append(
                    (time.monotonic(), max(self.load.eras[-1][1], clock_error(steps.values())))
                )
                self.nodes.set_clocks(side, step)
                if side[0] in self.nodes.addresses:
                    shown = ask(side[0], "INFO", "server").partition("machine_time_usec:")[2].split()[0]
                    assert abs(int(shown) / 1e6 - time.time() - step) < 60, "the clock did not step"
                time.sleep(self.rng.choice([0, 1]))
                self.rng.choice([self.kill, self.pause, self.hand_over, self.reshard, self.vanish])()
                self.status = self.nodes.settle()
        finally:
            self.nodes.set_clocks(everyone, 0)
        wait_for(lambda: all(map(tells_the_time, self.nodes.addresses)), "true time on every node", 15)
        self.load.eras.append((time.monotonic(), 0))
        time.sleep(1)

    def back_to_disk(self):
        """Once a shard has gone back from `ack-after memory`, a power cut again loses nothing."""
        if "ack-after=memory" in self.nodes.settings:
            return None
        for value, rule in [("memory", "memory"), ("--reset", "disk")]:
            self._set("ack-after", value)
            wait_for(lambda r=rule: self._rules() == {r}, f"ack-after {rule}", 10)
            self._expect_writes()
        return self.blackout()

    def _rules(self):
        shards = admin(self.nodes.addresses[0], "STATUS")["shards"]
        return {shard["ack_after"] for shard in shards if shard["slot_count"]}
