"""A fleet with zones, and counters that record lost writes and pauses."""

import binascii
import json
import random
import threading
import time

import kit
from kit import C, Error


class Zoned(kit.Fleet):
    """A node's zone (or rack) is its port modulo 3."""

    def __init__(self, zones=True, **how):
        super().__init__(**how)
        self.zones = zones

    def start(self, ports):
        for p in ports:
            flags = self.flags
            self.flags = (*flags, *([f"--zone=z{'abc'[p % 3]}"] if self.zones else []))
            super().start([p])
            self.flags = flags


def at(port):
    return f"127.0.0.1:{port}"


def status(port):
    c = C(port, 3)
    try:
        return json.loads(c("QUORATE", "STATUS"))
    finally:
        c.close()


def spread_keys(n):
    keys, i = {}, 0
    while len(keys) < n:
        i += 1
        keys.setdefault(binascii.crc_hqx(b"k%d" % i, 0) % 16384 * n // 16384, f"k{i}")
    return [keys[i] for i in range(n)]


class Counters:
    """One writer for each key. A reader asks nodes that led the key earlier."""

    def __init__(self, ports, n, pause=0.03):
        self.ports, self.keys, self.on, self.pause = ports, spread_keys(n), True, pause
        self.acked, self.last, self.worst = [0] * n, [time.time()] * n, [0] * n
        self.wrong, self.said, self.led = [], [None] * n, [set() for _ in range(n)]
        for i in range(n):
            threading.Thread(target=self.write, args=(i,), daemon=True).start()
        for i in range(3):
            threading.Thread(target=self.read, daemon=True).start()

    def write(self, i):
        c, port, doubts = None, random.choice(self.ports), 0
        while self.on:
            sent = False
            try:
                c = c or C(port, 1)
                sent = True
                r = c("INCR", self.keys[i])
            except OSError as e:
                r = Error(f"{'INDOUBT' if sent else 'REFUSED'} {e}")
            if type(r) is int:
                if not self.acked[i] < r <= self.acked[i] + 1 + doubts:
                    self.wrong.append((time.time(), "write", self.keys[i], port, self.acked[i], r))
                doubts -= max(0, r - self.acked[i] - 1)
                now = time.time()
                self.acked[i], self.worst[i], self.last[i] = r, max(self.worst[i], now - self.last[i]), now
                self.led[i].add(port)
            else:
                doubts += r.startswith("INDOUBT")
                if not r.startswith("REFUSED"):
                    self.said[i] = (port, r)
                c = c and c.close()
                port = int(r.rsplit(":", 1)[1]) if r.startswith("MOVED") else random.choice(self.ports)
            time.sleep(self.pause)

    def read(self):
        while self.on:
            time.sleep(0.02)
            i = random.randrange(len(self.keys))
            if self.led[i]:
                port, floor = random.choice(list(self.led[i])), self.acked[i]
                try:
                    c = C(port, 1)
                    r = c.pipeline([("READONLY",), ("GET", self.keys[i])])[1]
                    c.close()
                except OSError:
                    continue
                if not isinstance(r, Error) and int(r or 0) < floor:
                    self.wrong.append((time.time(), "read", self.keys[i], port, floor, r))

    def stuck(self, seconds=1.5):
        return {self.keys[i]: self.said[i] for i, t in enumerate(self.last) if time.time() - t > seconds}

    def lap(self):
        """The longest time for which a key took no write since the last lap."""
        gap = max(*self.worst, time.time() - min(self.last))
        self.worst = [0] * len(self.keys)
        return round(gap, 1)
