"""A client on another machine sends RPUSH, BLMOVE, and SET in one batch, closes its sending side as `nc -N` does, and reads the replies.
With --stream the batch has XADD and an XREADGROUP with no BLOCK. Right outcome: three replies, since nothing has to wait. In the control the client does not close."""

import ctypes
import socket
import subprocess
import sys

from kit import CONTROL, C, Error, Fleet, end

with Fleet() as fleet:
    for name in ("password", "secret"):
        (fleet.root / name).write_text(name * 6)
    fleet.flags = [
        "--bind",
        "0.0.0.0",
        "--announce",
        "127.0.0.1",
        "--password-file",
        fleet.root / "password",
        "--cluster-secret-file",
        fleet.root / "secret",
    ]
    fleet.create([9000], "--replicas", 0, "--password-file", fleet.root / "password", "--timeout", 10)
    keeper = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # The client's machine.
    subprocess.run(
        f"ip link add near type veth peer far netns {keeper.pid} && ip addr add 10.9.0.2/24 dev near && ip link set near up && "
        f"nsenter -n -t {keeper.pid} sh -c 'ip addr add 10.9.0.1/24 dev far && ip link set far up'",
        shell=True,
        check=True,
    )
    batch = [("RPUSH", "{q}", 1), ("BLMOVE", "{q}", "{q}2", "LEFT", "LEFT", 1), ("SET", "done", 1)]
    if "--stream" in sys.argv:
        batch[:2] = ("XADD", "s", "*", "a", 1), ("XREADGROUP", "GROUP", "g", "c", "STREAMS", "s", ">")
    short = 0
    for _ in range(100):
        c = C(9000, host="10.9.0.1")
        assert c("AUTH", "password" * 6) == "OK"
        c("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM")
        c.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not CONTROL)  # The close arrives with the batch.
        c.send(*batch)
        CONTROL or c.s.shutdown(socket.SHUT_WR)
        try:
            assert not any(isinstance(c.read(), Error) for _ in batch)
        except ConnectionError:
            short += 1
        c.close()
    end(short == 0, f"{short} of 100 batches were cut short")
