"""Clients that ask for twice what a shard can do, and send again what is not answered in a second."""

import contextlib
import itertools
import queue
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from audit_gray_faults import AllFaults
from audit_load import outcome_of
from audit_nodes import say, wait_for
from audit_wire import Client, Failure, Link

COST, CONNECTIONS, TIMEOUT, TRIES = 0.004, 8, 1, 3
SLOW_PUSH = f"""local stop = os.clock() + {COST} while os.clock() < stop do end
return redis.call('RPUSH', KEYS[1], ARGV[1])"""


def is_shed(reply):
    return isinstance(reply, Failure) and "overloaded" in reply


class Flooder:
    """One connection, which pushes to a list of its own. Each batch is a slow script and then a transaction."""

    def __init__(self, address, password, key):
        self.link, self.key, self.batches = Link(address, 60, login=False), key, queue.SimpleQueue()
        self.values, self.replies = [], []
        assert self.link.send([("AUTH", "flood", password)]) == ["OK"], "the flood's user cannot log in"

    def send(self, over):
        waiting = deque()

        def attempt(number, tries):
            waiting.append((time.monotonic() + TIMEOUT, len(self.values), number, tries))
            self.values += [f"{number}a", f"{number}b"]
            script = ("EVAL", SLOW_PUSH, 1, self.key, f"{number}a")
            self.link.write([script, ("MULTI",), ("RPUSH", self.key, f"{number}b"), ("EXEC",)])
            self.batches.put(True)

        with contextlib.suppress(OSError):
            for fresh in itertools.takewhile(
                lambda _: not over.wait(CONNECTIONS * COST / 2), itertools.count()
            ):
                attempt(fresh, 1)
                while waiting and waiting[0][0] < time.monotonic():
                    _, place, number, tries = waiting.popleft()
                    if place >= len(self.replies) and tries < TRIES:
                        attempt(number, tries + 1)
        self.batches.put(False)

    def read(self):
        with contextlib.suppress(OSError), contextlib.closing(self.link):
            while self.batches.get():
                script, _, _, transaction = (self.link.read() for _ in range(4))
                self.replies += [script, transaction[0] if isinstance(transaction, list) else transaction]


def check_flood(values, replies, kept):
    """The list has each acknowledged push at the place that its reply gave. Only pushes in doubt explain more."""
    length, doubts = 0, 0
    for value, reply in itertools.zip_longest(values, replies, fillvalue=Failure("INDOUBT")):
        if (outcome := outcome_of(reply)) == "ok":
            if not length < reply <= length + doubts + 1 or kept[reply - 1 : reply] != [value]:
                yield f"shed: {value} got {reply} after {length} pushes, with {doubts} in doubt"
            length, doubts = reply, 0
        elif outcome == "odd":
            yield f"shed: {value} got {reply}"
        doubts += outcome == "unknown"
    if len(kept) > length + doubts:
        yield f"shed: refused pushes ran: {kept[length:]}"
    for value, first, second in zip(values[::2], replies[::2], replies[1::2]):
        if is_shed(first) and outcome_of(second) == "ok":
            yield f"shed: the transaction behind {value} overtook it"


class FloodFaults(AllFaults):
    @contextlib.contextmanager
    def _flood(self, gateway=None):
        """Gives the flooded primary once requests are being shed."""
        tag, over = self.rng.choice(self.load.tags), threading.Event()
        primary = self._address_of(self._shard_of(tag)["primary"])
        password, file = self._password()
        self._user("flood", "--add-password-file", file, "--", "on", "~*", "+@all")
        keys = [f"{{{tag}}}flood{self.rng.random()}" for _ in range(CONNECTIONS)]
        flooders = [Flooder(gateway or primary, password, key) for key in keys]

        def shed():
            return sum(is_shed(reply) for flooder in flooders for reply in flooder.replies)

        with ThreadPoolExecutor(2 * CONNECTIONS) as pool:
            tasks = [pool.submit(f.send, over) for f in flooders] + [pool.submit(f.read) for f in flooders]
            try:
                wait_for(lambda: shed() > 1000, "shedding", 60, pause=0.3)
                self._expect_writes()
                yield primary
            finally:
                over.set()
        for task in tasks:
            task.result()
        say(f"  {shed()} of {sum(len(flooder.values) for flooder in flooders)} were shed")
        self.load.tally["shed"] += shed()
        with contextlib.closing(Client(self.nodes.addresses, 30)) as client:
            for flooder in flooders:
                kept = client.insist([("LRANGE", flooder.key, 0, -1)])[0]
                self.load.complaints += check_flood(flooder.values, flooder.replies, kept)
        forged = [Failure("TRYAGAIN") if reply == 1 else reply for reply in flooder.replies]
        self.load.must_find("shed", check_flood(flooder.values, forged, kept))

    def flood_and_kill(self):
        with self._flood() as primary:
            self._crash(primary)

    def flood_and_reshard(self):
        with self._flood():
            self.reshard()

    def flood_gateway_and_kill(self):
        with self._flood(self.nodes.gateways[0]) as primary:
            self._crash(primary)

    def flood_gateway_and_cut(self):
        with self._flood(self.nodes.gateways[0]) as primary:
            self._separate([primary], self._everyone_but([primary]))
            self._ride_out()
