"""A node starts while the service manager's socket is full for three seconds. A socket of this script stands for systemd's.
Right: READY=1 arrives once the socket is read again."""

import os
import socket
import tempfile
import time

import kit

with tempfile.TemporaryDirectory() as root, kit.children() as spawn:
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(root + "/notify")
    for _ in range(0 if kit.CONTROL else 5000):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as other:
            try:
                other.sendto(b"STATUS=other", root + "/notify")
            except BlockingIOError:
                break
    node = spawn(
        ["quorate", "node", "--port", "9000", "--dir", root + "/node"],
        env={
            **os.environ,
            "NOTIFY_SOCKET": root + "/notify",
            "WATCHDOG_USEC": "4000000",
            "QUORATE_MAXMEMORY": "100mb",
        },
    )
    assert kit.until(lambda: kit.ask(9000, "PING") == "PONG", 20)
    time.sleep(3)
    heard, limit = [], time.time() + 10
    manager.settimeout(0.5)
    while time.time() < limit:
        try:
            heard += manager.recv(4096).decode().split("\n")
        except TimeoutError:
            pass
    node.terminate()
    node.wait(20)
    kit.end(
        "READY=1" in heard,
        f"in 10 s: {heard.count('READY=1')} READY=1, {heard.count('WATCHDOG=1')} WATCHDOG=1",
    )
