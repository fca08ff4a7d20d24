"""A confirmed classic message reaches each subscriber once and in order, or that subscriber is closed."""

import contextlib
import itertools
import socket
import threading
import time
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass, field, replace

from audit_load import outcome_of
from audit_nodes import wait_for
from audit_wire import Failure, Link

CHANNELS = 8
WRITE_AND_PUBLISH = "redis.call('SET', KEYS[1], 1, 'PX', 300) return redis.call('PUBLISH', ARGV[1], ARGV[2])"

# A stream is one connection's messages to one channel. Numbers rise within it.
Sent = namedtuple("Sent", "number stream start outcome")


@dataclass
class Subscription:
    address: str
    since: float
    closed: bool = False
    heard: list = field(default_factory=list, repr=False)


class Delivery:
    """The record of what was published, and of what each subscriber's connection heard."""

    def __init__(self, prefix):
        self.prefix, self.numbers = prefix, itertools.count()
        self.sent, self.subscriptions, self.links, self.stopping = [], [], {}, threading.Event()

    def publish(self, client, tag, rng):
        """A pipeline of messages that are bare, in a script or in a transaction."""
        if not client.link:
            client.send([("GET", tag)])
            return
        channel, key = f"{self.prefix}{rng.randrange(CHANNELS)}", f"{{{tag}}}published"
        commands, places = [], {}
        for number in itertools.islice(self.numbers, rng.choice([1, 3])):
            bare = ("PUBLISH", channel, number)
            script = ("EVAL", WRITE_AND_PUBLISH, 1, key, channel, number)
            transaction = [("MULTI",), ("SET", key, 1, "PX", 300), bare, ("EXEC",)]
            commands += rng.choice([[bare], [script], transaction])
            places[number] = len(commands) - 1
        stream, start = (client.label, client.link.made, channel), time.monotonic()
        replies = client.send(commands)
        for number, place in places.items():
            self.sent.append(
                Sent(number, stream, start, outcome_of(replies[place]) if replies else "unknown")
            )

    def listen(self, address):
        """It subscribes again whenever it is closed."""
        while not self.stopping.wait(0.1):
            with contextlib.suppress(OSError), contextlib.closing(Link(address, 30)) as link:
                if isinstance(link.send([("PSUBSCRIBE", f"{self.prefix}*")])[0], Failure):
                    continue
                link.socket.settimeout(None)
                self.links[address] = link
                self.subscriptions.append(subscription := Subscription(address, time.monotonic()))
                try:
                    while not self.stopping.is_set():
                        subscription.heard.append(int(link.read()[-1]))
                finally:
                    subscription.closed = not self.stopping.is_set()

    def finish(self):
        """Gives the last messages time to arrive. The publishers must have stopped."""
        with contextlib.suppress(AssertionError):
            wait_for(lambda: not any(check_delivery(self.sent, self.subscriptions)), "delivery", 10, 1)
        self.stopping.set()
        for link in list(self.links.values()):
            with contextlib.suppress(OSError):
                link.socket.shutdown(socket.SHUT_RDWR)

    def forgeries(self):
        """Yields the kind of finding that is due, and the findings on a spoiled copy of the record."""
        real = max(self.subscriptions, key=lambda subscription: len(subscription.heard))
        streams, heard = defaultdict(list), set(real.heard)
        for message in self.sent:
            if message.outcome == "ok" and message.start > real.since and message.number in heard:
                streams[message.stream].append(message.number)
        first = max(streams.values(), key=len)[0]
        others = [number for number in real.heard if number != first]
        for due, forged in {
            "missed": others,
            "shuffled": [*others, first],
            "echo": [first, *real.heard],
        }.items():
            yield due, check_delivery(self.sent, [replace(real, closed=True, heard=forged)])


def check_delivery(sent, subscriptions):
    for subscription in subscriptions:
        heard = list(subscription.heard)
        yield from (
            f"echo: {subscription} heard {n} twice" for n, times in Counter(heard).items() if times > 1
        )
        places, latest, gaps = {number: place for place, number in enumerate(heard)}, {}, {}
        for message in sent:
            if message.number not in places:
                if message.outcome == "ok" and message.start > subscription.since:
                    gaps.setdefault(message.stream, message)
            elif message.outcome in ("refused", "odd"):
                yield f"rumour: {subscription} heard {message}"
            elif gap := gaps.pop(message.stream, None):
                yield f"missed: {subscription} heard {message}, but not {gap}"
            elif places[message.number] < latest.get(message.stream, 0):
                yield f"shuffled: {subscription} heard {message} ahead of an earlier one"
            elif message.outcome == "ok":
                latest[message.stream] = places[message.number]
        if not subscription.closed:
            yield from (f"missed: {subscription} never heard {gap}" for gap in gaps.values())
