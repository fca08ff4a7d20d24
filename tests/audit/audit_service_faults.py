"""Faults of gateways, and faults amid stopped scripts, eviction and changes of settings."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from audit_faults import Faults
from audit_model import FAR_FUTURE_MS
from audit_nodes import say, tool, wait_for
from audit_traffic import ENDLESS
from audit_wire import Client, ask


def check_eviction(protected, before, after):
    """Each argument maps keys to whether they exist. `after` follows a fault."""
    yield from (f"evicted: {key} was not evictable" for key, there in protected.items() if not there)
    yield from (f"revived: the evicted {key} is back" for key in before if after[key] and not before[key])
    yield from (f"lost: {key} went while there was room" for key in before if before[key] and not after[key])
    if all(before.values()):
        yield "evicted: nothing, though the shard was full"


class ServiceFaults(Faults):
    def _any_crash(self):
        self.status = self.nodes.settle()
        self.rng.choice([self.kill, self.pause, self.kill_rack, self.cold_start, self.empty_folder])()
        self.status = self.nodes.settle()

    @contextlib.contextmanager
    def _gateway_stopped(self, number):
        gateway, since = self.nodes.gateways[-1], time.monotonic()
        self.nodes.stop(number, gateway)
        try:
            yield
        finally:
            self.nodes.start(gateway)
            wait_for(lambda: ask(gateway, "PING"), "gateway", 30)
            self.load.stops.append((since, time.monotonic(), gateway))

    def stop_gateway(self):
        with self._gateway_stopped(self.rng.choice([signal.SIGKILL, signal.SIGTERM])):
            self._expect_writes()

    def stop_gateway_in_failover(self):
        """It goes while it holds writes whose outcome is open."""
        node = self._pick("primary")
        self.nodes.signal(signal.SIGSTOP, node)
        time.sleep(self.rng.uniform(0, 0.7))
        with self._gateway_stopped(self.rng.choice([signal.SIGKILL, signal.SIGTERM])):
            self.nodes.signal(signal.SIGCONT, node)

    def pause_gateway(self):
        """It sleeps through a failover or a resharding, and wakes with an old map and old requests."""
        gateway = self.nodes.gateways[-1]
        self.nodes.signal(signal.SIGSTOP, gateway)
        self.rng.choice([self.kill, self.pause, self.hand_over, self.reshard])()
        self.nodes.signal(signal.SIGCONT, gateway)

    def pause_rack(self):
        if victims := self._rack():
            self.nodes.signal(signal.SIGSTOP, *victims)
            self._expect_writes()
            self.nodes.signal(signal.SIGCONT, *victims)

    def stutter_rack(self):
        """Silences about as long as a rack's early failover."""
        for _ in range(4):
            victims = self._rack()
            self.nodes.signal(signal.SIGSTOP, *victims)
            time.sleep(self.rng.uniform(0.04, 0.3))
            self.nodes.signal(signal.SIGCONT, *victims)
            time.sleep(self.rng.uniform(0, 0.5))

    def endless_script(self):
        """A script runs into its time limit, perhaps as its node dies."""
        way = self.rng.choice([Client(self.nodes.addresses, 30), self.load.through(self.nodes.gateways[0])])
        tag = self.rng.choice(self.load.tags)
        with contextlib.closing(way) as client, ThreadPoolExecutor() as pool:
            client.insist([("GET", tag)])
            script = pool.submit(self.load.run_doomed_script, client, tag, self.rng, ENDLESS)
            time.sleep(self.rng.uniform(0.5, 1.3))
            self.rng.choice([self.kill, self.kill_rack, script.result])()
            script.result()

    def _set(self, name, value):
        tool("set", self._running(), name, value)

    def _lacking(self, name, value, nodes):
        return [node for node in nodes if ask(node, "CONFIG", "GET", name) != [name, value]]

    def live_setting(self):
        """Nodes that answered have it at once, one that was away soon, and none loses it in a crash."""
        name, value, away = "slowlog-max-len", str(self.rng.randrange(200, 10**4)), self._pick("primary")
        self.nodes.stop(signal.SIGKILL, away)
        self._set(name, value)
        if lacking := self._lacking(name, value, set(self.nodes.addresses) - {away}):
            self.load.complaints.append(f"setting: {lacking} lack {name} {value} after `quorate set`")
        if self.rng.random() < 0.5:
            self.nodes.spoil(away, "empty", self.rng)
        self.nodes.start(away)
        self._any_crash()
        wait_for(lambda: not self._lacking(name, value, self.nodes.addresses), "setting on every node", 10)
        self._set(name, "--reset")

    def eviction(self):
        """One shard is filled with a cache. Every other key, with an expiry or not, must stay."""
        tag = self.rng.choice(self.load.tags)
        cache = [f"cache:{{{tag}}}{self.rng.random()}" for _ in range(1000)]
        lasting, token, other = f"cache:{{{tag}}}lasting", f"cache:{{{tag}}}token", f"{{{tag}}}cache:"
        with contextlib.closing(Client(self.nodes.addresses, 30)) as client:

            def existing(keys):
                return dict(zip(keys, client.insist([("EXISTS", key) for key in keys])))

            client.insist([("SET", lasting, 1), ("ONCE", token, 600_000, "SET", other, 1, "EX", 600)])
            used = max(self._used_memory(node) for node in self.nodes.addresses)
            self._set("evictable-keys", "cache:*")
            self._set("maxmemory", used + (12 << 20))
            for start in range(0, len(cache), 20):
                batch = cache[start : start + 20]
                client.insist([("SET", key, "x" * 40_000, "PXAT", FAR_FUTURE_MS + 10**9) for key in batch])
            self._set("maxmemory", "--reset")
            before = existing(cache)
            say(f"  {len(cache) - sum(before.values())} keys were evicted")
            self._any_crash()
            self.load.complaints += check_eviction(existing([lasting, token, other]), before, existing(cache))
            client.insist([("UNLINK", lasting, token, other, *cache)])
            self._set("evictable-keys", "--reset")

    def _used_memory(self, node):
        return int(ask(node, "INFO", "memory").split("used_memory:")[1].split()[0])
