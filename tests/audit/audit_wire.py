"""A bare client for RESP2 and RESP3 that never sends anything twice by itself."""

import binascii
import contextlib
import functools
import json
import math
import os
import random
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REFUSALS = ("MOVED", "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "LOADING", "OOM", "EXECABORT", "STANDBY")


class Failure(str):
    """An error reply."""

    @property
    def refused(self):
        return self.startswith(REFUSALS)


class LoginRefused(ConnectionError):
    """No node could check the login for the moment, so nothing else was sent."""


def slot_of(tag):
    return binascii.crc_hqx(tag.encode(), 0) % 16384


def serves(ranges, tag):
    return any(low <= slot_of(tag) <= high for low, high in ranges)


@functools.cache
def trusting(authorities):
    return ssl.create_default_context(cadata=authorities)


class Link:
    """It gives RESP3's replies in RESP2's forms, and fails on one that is not in the protocol agreed."""

    def __init__(self, address, timeout, protocol=2, login=True, tls=True):
        host, port = address.rsplit(":", 1)
        self.made = time.monotonic()
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls and (authorities := os.environ.get("QUORATE_TLS_CA_FILE")):
            self.socket = trusting(Path(authorities).read_text()).wrap_socket(
                self.socket, server_hostname=host
            )
        self.input, self.protocol = self.socket.makefile("rb"), 2
        if login and (password := os.environ.get("QUORATE_PASSWORD")):
            self._greet("AUTH", password)
        self.speak(protocol)

    def speak(self, protocol):
        if protocol != self.protocol:
            self.protocol = protocol
            self._greet("HELLO", protocol)

    def _greet(self, *command):
        if isinstance(reply := self.send([command])[0], Failure) and reply.refused:
            self.close()
            raise LoginRefused(reply)

    def send(self, commands, gap=0):
        """With a `gap`, each command leaves that many seconds after the last."""
        for part in [[command] for command in commands] if gap else [commands]:
            self.write(part)
            if gap:
                time.sleep(gap)
        return [self.read() for _ in commands]

    def write(self, commands):
        text = "".join(f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c) for c in commands)
        self.socket.sendall(text.encode())

    def close(self):
        self.input.close()
        self.socket.close()

    def read(self):
        line = self.input.readline().decode()
        if not line.endswith("\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[0], line[1:-2]
        if kind in "+-:":
            return {"+": str, "-": Failure, ":": int}[kind](rest)
        only_in = 3 if kind not in "*$" else 2 if rest == "-1" else self.protocol
        assert only_in == self.protocol, f"{line!r} is not RESP{self.protocol}"
        if kind == ",":
            return rest
        if kind == "_" or rest == "-1":
            return None
        if kind in "*~>%":
            return [self.read() for _ in range(int(rest) * (2 if kind == "%" else 1))]
        body = self.input.read(int(rest) + 2)
        if len(body) < int(rest) + 2:
            raise ConnectionError("closed")
        return body[:-2].decode("latin-1")


def ask(address, *command, timeout=10):
    link = Link(address, timeout)
    try:
        return link.send([command])[0]
    finally:
        link.close()


def admin(address, verb, timeout=10):
    answer = ask(address, "QUORATE", verb, timeout=timeout)
    if "--cluster-secret-file" in str(answer):
        raise ConnectionError(f"{address} is cut off, and answers only an operator")
    return json.loads(answer)


def admin_each(addresses, verb):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(lambda address: admin(address, verb), addresses))


class Label(str):
    """The way and address of a request. `linked` is when its connection was made."""

    linked = math.inf


class Client:
    """Talks to one slot. It stays with a node until that node redirects, refuses or fails.

    Any error makes it leave a node that is no longer among its `addresses`.
    """

    greeting, protocol = (), 2

    def __init__(self, addresses, timeout, way="direct"):
        self.addresses, self.timeout, self.way = addresses, timeout, way
        self.address, self.link = random.choice(addresses), None

    @property
    def label(self):
        label = Label(f"{self.way} {self.address}")
        label.linked = self.link.made if self.link else math.inf
        return label

    def send(self, commands, gap=0):
        """Returns the replies, or None if the connection failed."""
        try:
            if not self.link:
                self.link = Link(self.address, self.timeout, self.protocol)
                self.link.send(self.greeting)
            replies = self.link.send(commands, gap)
        except LoginRefused as refusal:
            replies = [refusal.args[0]] * len(commands)
        except OSError:
            self.move()
            return None
        for reply in replies:
            if isinstance(reply, Failure) and (reply.refused or self.address not in self.addresses):
                self.move(reply.split()[2] if reply.startswith("MOVED") else None)
                break
        return replies

    def insist(self, commands, patience=90):
        """For commands that are safe to repeat."""
        deadline = time.monotonic() + patience
        while not (replies := self.send(commands)) or any(isinstance(r, Failure) for r in replies):
            assert time.monotonic() < deadline, f"{commands[0][:2]} still gets {str(replies)[:300]}"
        return replies

    def move(self, address=None):
        self.close()
        self.address = address or random.choice(self.addresses)
        if not address:
            time.sleep(0.02)

    def close(self):
        if self.link:
            self.link.close()
        self.link = None


class ReplicaClient(Client):
    """Reads one slot at a node that was its replica when last asked."""

    greeting = [("READONLY",)]

    def __init__(self, addresses, timeout, tag):
        super().__init__(addresses, timeout, "replica")
        self.slot = slot_of(tag)

    def move(self, address=None):
        super().move()
        with contextlib.suppress(OSError):
            ranges = ask(self.address, "CLUSTER", "SLOTS", timeout=0.3)
            for low, high, _, *replicas in ranges if isinstance(ranges, list) else []:
                if low <= self.slot <= high and replicas:
                    self.address = "{}:{}".format(*random.choice(replicas))
