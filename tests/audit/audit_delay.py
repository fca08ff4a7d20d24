"""Relays frames between two network interfaces, late. It stands in for netem, which not every kernel has.

audit_delay.py INTERFACE INTERFACE SECONDS
"""

import collections
import contextlib
import select
import socket
import sys
import time

ETH_P_ALL, SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE = 3, 263, 15, 23, 33


def tap(interface):
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)  # keeps offloaded checksums and segments valid
    end.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    end.bind((interface, ETH_P_ALL))
    return end


def relay(left, right, delay):
    frames = collections.deque()
    print("ready", flush=True)
    while True:
        wait = max(0, frames[0][0] - time.monotonic()) if frames else None
        for end in select.select([left, right], [], [], wait)[0]:
            frames.append((time.monotonic() + delay, right if end is left else left, end.recv(1 << 17)))
        while frames and frames[0][0] <= time.monotonic():
            _, end, frame = frames.popleft()
            with contextlib.suppress(OSError):
                end.send(frame)


if __name__ == "__main__":
    relay(tap(sys.argv[1]), tap(sys.argv[2]), float(sys.argv[3]))
