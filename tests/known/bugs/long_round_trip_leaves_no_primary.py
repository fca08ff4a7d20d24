"""Every node is killed, and starts again while a datagram's round trip takes 2.4 s. The timeouts allow for that, so the shard must serve.

With --control it takes 1.2 s. Each node announces a relay in place of its bus.
"""

import contextlib
import socket
import threading
import time

from kit import CONTROL, Fleet, end, reply, tool, until

NODES, delay = [9000, 9001, 9002], 0


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def relay_datagrams(port):
    while True:
        datagram, (_, source) = relays[port].recvfrom(65536)
        timer = threading.Timer(delay, relays[source - 10000].sendto, (datagram, ("127.0.0.1", port + 10000)))
        timer.daemon = True
        timer.start()


def pump(source, sink):
    with contextlib.suppress(OSError), sink:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay_links(port):
    listener = socket.create_server(("127.0.0.1", port + 20000))
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", port + 10000))
            background(pump, near, far)
            background(pump, far, near)


def start(fleet):
    for port in NODES:
        fleet.flags = ["--node-timeout", "10s", "--evict-after", "20s", "--announce-bus", port + 20000]
        fleet.start([port])


relays = {port: socket.socket(type=socket.SOCK_DGRAM) for port in NODES}
for port in NODES:
    relays[port].bind(("127.0.0.1", port + 20000))
    background(relay_datagrams, port)
    background(relay_links, port)
with Fleet() as fleet:
    start(fleet)
    assert tool("create", *(f"127.0.0.1:{port}" for port in NODES))[0] == 0
    time.sleep(8)  # So that the maps are saved with every host.
    assert reply(9000, "SET", "trip", "riding") == "OK"
    fleet.kill(NODES)
    delay = 0.6 if CONTROL else 1.2
    start(fleet)
    served = until(lambda: reply(9000, "GET", "trip") == "riding", 45)
    end(served, f"GET gives {reply(9000, 'GET', 'trip')!r}")
