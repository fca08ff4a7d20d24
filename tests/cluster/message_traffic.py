"""Publishers and subscribers that run beside a test, and the check that each message was delivered or its
subscriber closed."""

import contextlib
import itertools
import socket
import threading
import time
from dataclasses import dataclass, field

from harness import Error, wait_until

CHANNELS = [f"lane{n}" for n in range(8)]


@dataclass
class Publisher:
    """One connection's messages to one channel, up to its first error."""

    begun: int = 0
    confirmed: int = 0


@dataclass
class Subscription:
    server: object
    begun: dict  # By each publisher, when the subscription was confirmed.
    heard: dict = field(default_factory=dict)
    closed: bool = False


class MessageTraffic:
    def __init__(self):
        self.publishers, self.subscriptions = {}, []
        self.publishing, self.listening = threading.Event(), threading.Event()
        self.publishing.set()
        self.listening.set()
        self.threads, self.sockets, self.names = [], [], itertools.count()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.publishing.clear()
        self.listening.clear()
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def repeat(self, step, running):
        def run():
            while running.is_set():
                with contextlib.suppress(OSError):
                    step()
                time.sleep(0.02)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def publish(self, server, key=None):
        """With a key, each message is part of a write."""

        def connection():
            names = {channel: str(next(self.names)) for channel in CHANNELS}
            self.publishers.update({name: Publisher() for name in names.values()})
            with server.connect() as client:
                for channel in itertools.takewhile(
                    lambda _: self.publishing.is_set(), itertools.cycle(CHANNELS)
                ):
                    publisher = self.publishers[names[channel]]
                    publisher.begun += 1
                    command = ("PUBLISH", channel, f"{names[channel]} {publisher.begun}")
                    commands = [("MULTI",), ("SET", key, 1), command, ("EXEC",)] if key else [command]
                    if isinstance(client.pipeline(commands)[-1], Error):
                        return
                    publisher.confirmed = publisher.begun
                    time.sleep(0.002)

        self.threads.append(self.repeat(connection, self.publishing))

    def subscribe(self, server):
        """It subscribes again whenever it is closed."""

        def connection():
            with server.connect(timeout=None) as client:
                self.sockets.append(client.socket)
                if isinstance(client.call("PSUBSCRIBE", "lane*"), Error):
                    return
                subscription = Subscription(
                    server, {name: each.begun for name, each in list(self.publishers.items())}
                )
                self.subscriptions.append(subscription)
                try:
                    while True:
                        name, number = client.read()[-1].split()
                        subscription.heard.setdefault(name, []).append(int(number))
                finally:
                    subscription.closed = True

        self.repeat(connection, self.listening)
        wait_until(lambda: any(each.server is server for each in self.subscriptions), "the subscription")

    def confirmed(self):
        return sum(each.confirmed for each in list(self.publishers.values()))

    def await_messages(self, count=50):
        """Until every subscriber that is open has had so many more."""
        total = lambda each: sum(map(len, list(each.heard.values())))  # noqa: E731
        before = {id(each): total(each) for each in list(self.subscriptions)}

        def flowing():
            live = [each for each in list(self.subscriptions) if not each.closed]
            servers = {each.server for each in list(self.subscriptions)}
            return len(live) == len(servers) and all(
                total(each) >= before.get(id(each), 0) + count for each in live
            )

        wait_until(flowing, "messages to flow")

    def check(self):
        """Stops the publishers, and returns how many subscribers were closed."""
        self.publishing.clear()
        for thread in self.threads:
            thread.join()

        def missing():
            return [
                (subscription.server, name, publisher, subscription.heard.get(name, [])[-1:])
                for subscription in list(self.subscriptions)
                for name, publisher in self.publishers.items()
                if not subscription.closed
                and max(subscription.begun.get(name, 0), *subscription.heard.get(name, [0])[-1:])
                < publisher.confirmed
            ]

        with contextlib.suppress(AssertionError):
            wait_until(lambda: not missing(), "the last messages", 10)
        assert not missing()
        for subscription in list(self.subscriptions):
            for name, heard in list(subscription.heard.items()):
                assert heard[0] <= subscription.begun.get(name, 0) + 1, (subscription.server, name, heard[0])
                assert heard == list(range(heard[0], heard[0] + len(heard))), (subscription.server, name)
        return sum(each.closed for each in self.subscriptions)
