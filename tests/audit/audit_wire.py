"""A bare RESP2 client that never sends anything twice by itself."""

import binascii
import json
import os
import random
import socket
import time

REFUSALS = ("MOVED", "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "LOADING", "OOM", "EXECABORT")


class Failure(str):
    """An error reply."""

    @property
    def refused(self):
        return self.startswith(REFUSALS)


def slot_of(tag):
    return binascii.crc_hqx(tag.encode(), 0) % 16384


def serves(ranges, tag):
    return any(low <= slot_of(tag) <= high for low, high in ranges)


class Link:
    def __init__(self, address, timeout):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        if password := os.environ.get("QUORATE_PASSWORD"):
            self.send([("AUTH", password)])

    def send(self, commands):
        text = "".join(f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c) for c in commands)
        self.socket.sendall(text.encode())
        return [self._reply() for _ in commands]

    def close(self):
        self.input.close()
        self.socket.close()

    def _reply(self):
        line = self.input.readline().decode()
        if not line.endswith("\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[0], line[1:-2]
        if kind in "+-:":
            return {"+": str, "-": Failure, ":": int}[kind](rest)
        if rest == "-1":
            return None
        if kind == "*":
            return [self._reply() for _ in range(int(rest))]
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


def admin(address, verb, **arguments):
    return json.loads(ask(address, "QUORATE", verb, *[json.dumps(arguments)] * bool(arguments)))


class Client:
    """Talks to one slot. It stays with a node until that node redirects, refuses or fails."""

    def __init__(self, addresses, timeout):
        self.addresses, self.timeout = addresses, timeout
        self.address, self.link = random.choice(addresses), None

    def send(self, commands):
        """Returns the replies, or None if the connection failed."""
        try:
            self.link = self.link or Link(self.address, self.timeout)
            replies = self.link.send(commands)
        except OSError:
            self.move()
            return None
        for reply in replies:
            if isinstance(reply, Failure) and reply.refused:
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
