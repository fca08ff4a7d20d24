"""Free ports, claimed as src/tools/local/ports.cpp claims them, so that tests and drills can overlap."""

import random
import socket

LOWEST, COUNT, BLOCK, BUS_OFFSET = 12000, 8000, 20, 10000


class Ports:
    """Hands out consecutive free ports, whose bus ports are free too, and holds them until close()."""

    def __init__(self) -> None:
        self._claims: list[socket.socket] = []

    def take(self, count: int = 1) -> int:
        """Returns the first of `count` ports."""
        blocks = -(-count // BLOCK)
        for _ in range(200):
            first = LOWEST + BLOCK * random.SystemRandom().randrange(COUNT // BLOCK - blocks + 1)
            held = len(self._claims)
            try:
                for block in range(blocks):
                    self._claim(first + block * BLOCK)
                return first
            except OSError:
                self.close(keep=held)
        raise RuntimeError(f"found no {count} free ports in a row")

    def close(self, keep: int = 0) -> None:
        while len(self._claims) > keep:
            self._claims.pop().close()

    def _claim(self, first: int) -> None:
        self._claims.append(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self._claims[-1].bind(f"\0quorate-ports-{first}")
        for port in range(first, first + BLOCK):
            socket.create_server(("127.0.0.1", port)).close()
            socket.create_server(("127.0.0.1", port + BUS_OFFSET)).close()
