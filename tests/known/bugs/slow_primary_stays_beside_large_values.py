"""A primary's link gets 30 ms of delay each way. One client writes small values, and another writes 4 MB every 2 s, as it did before the fault.
Right: the primary hands over within seconds. Each large value counts as a surge, so it stays. With --control the second client writes 300 bytes.
Each node announces a relay in place of its bus."""

import asyncio
import contextlib
import os
import threading
import time

from kit import CONTROL, Fleet, end, reply, shards, tool, until

NODES, sick = [9000, 9001, 9002], set()
SIZE, EVERY, WATCH = 4_000_000, 2, 15
loop, relays = asyncio.new_event_loop(), {}


def copies():
    (only,) = shards().values()
    return only


class Datagrams(asyncio.DatagramProtocol):
    def __init__(self, port):
        self.port = port

    def datagram_received(self, data, source):
        sender = source[1] - 10000
        loop.call_later(
            0.03 * bool(sick & {sender, self.port}),
            relays[sender].sendto,
            data,
            ("127.0.0.1", self.port + 10000),
        )


async def pump(reader, writer, port):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(0.03, writer.write, data) if port in sick else writer.write(data)
    loop.call_later(0.04, writer.close)


async def relay(port):
    async def link(r, w):
        with contextlib.suppress(OSError):
            far = await asyncio.open_connection("127.0.0.1", port + 10000)
            await asyncio.gather(pump(r, far[1], port), pump(far[0], w, port))

    relays[port] = (
        await loop.create_datagram_endpoint(lambda: Datagrams(port), ("127.0.0.1", port + 20000))
    )[0]
    await asyncio.start_server(link, "127.0.0.1", port + 20000)


for p in NODES:
    loop.run_until_complete(relay(p))
threading.Thread(target=loop.run_forever, daemon=True).start()
with Fleet() as f:
    for p in NODES:
        f.flags = ["--announce-bus", p + 20000]
        f.start([p])
    assert tool("create", *(f"127.0.0.1:{p}" for p in NODES))[0] == 0
    took = []

    def write(key, size, pause):
        while True:
            began = time.time()
            reply(9000, "SET", key, os.urandom(size))
            took.append(time.time() - began)
            time.sleep(max(0, pause - took[-1]))

    for args in ("small", 10, 0.01), ("large", 300 if CONTROL else SIZE, EVERY):
        threading.Thread(target=write, args=args, daemon=True).start()
    time.sleep(12)
    assert until(lambda: len(copies()) == 3, 20)
    primary, before = copies()[0], sorted(took[-50:])[25]
    sick.add(primary)
    began = time.time()
    gone = until(lambda: time.sleep(0.2) or copies()[0] != primary, WATCH)
    after = time.time() - began
    time.sleep(2)
    end(
        gone,
        f"the slow primary {'was replaced' if gone else 'still leads'} after {after:.1f} s; a write took {before * 1e3:.0f} ms, and now takes {sorted(took[-50:])[25] * 1e3:.0f} ms",
    )
