"""A bare RESP connection. Unlike a stock client it retries nothing and converts nothing."""

import binascii
import itertools
import socket
import ssl
from collections.abc import Callable, Iterable, Sequence
from typing import Any


class Error(str):
    """An error reply. It is returned, not raised, and is false so that it cannot pass for an answer."""

    @property
    def code(self) -> str:
        return self.split(" ", 1)[0]

    def __bool__(self) -> bool:
        return False


SCALARS: dict[str, Callable[[str], object]] = {
    "+": str,
    "-": Error,
    ":": int,
    "(": int,
    ",": float,
    "#": "t".__eq__,
}


def _encoded(word: object) -> bytes:
    return word if isinstance(word, bytes) else str(word).encode(errors="surrogateescape")


def key_slot(name: object) -> int:
    key = _encoded(name)
    tag, closed, _ = key.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if tag and closed else key, 0) % 16384


def key_in(ranges: Sequence[Sequence[int]], name: object = "key") -> str:
    """A key whose slot lies in one of the [first, last] ranges. Keys of different names share that slot."""
    tag = next(n for n in itertools.count() if any(first <= key_slot(n) <= last for first, last in ranges))
    return f"{{{tag}}}{name}"


class Connection:
    """Strings come back as str, maps as dict, nulls as None and errors as Error."""

    def __init__(
        self,
        host: str,
        port: int,
        timeout: float = 30,
        password: str | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self.socket = socket.create_connection((host, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self._input = self.socket.makefile("rb")
        if password:
            assert self.call("AUTH", password) == "OK"

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._input.close()
        self.socket.close()

    def call(self, *command: object) -> Any:
        self.send(command)
        return self.read()

    def pipeline(self, commands: Iterable[Sequence[object]]) -> list[Any]:
        replies = []
        commands = iter(commands)
        while batch := list(itertools.islice(commands, 1000)):
            self.send(*batch)
            replies += [self.read() for _ in batch]
        return replies

    def send(self, *commands: Sequence[object]) -> None:
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            parts += [b"$%d\r\n%b\r\n" % (len(word), word) for word in map(_encoded, command)]
        self.socket.sendall(b"".join(parts))

    def read(self) -> Any:
        line = self._input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        kind, text = chr(line[0]), line[1:-2].decode(errors="surrogateescape")
        if kind == "_" or (kind in "$*" and text == "-1"):
            return None
        if kind in "$=":
            return self._input.read(int(text) + 2)[:-2].decode(errors="surrogateescape")
        if kind in "*~>":
            return [self.read() for _ in range(int(text))]
        if kind == "%":
            return {self.read(): self.read() for _ in range(int(text))}
        return SCALARS[kind](text)
