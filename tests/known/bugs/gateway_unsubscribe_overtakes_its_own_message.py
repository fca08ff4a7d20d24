"""A RESP3 client pipelines SSUBSCRIBE, SPUBLISH and SUNSUBSCRIBE through a gateway.
Right outcome: it gets its own message, as at a node, which the control uses."""

import socket
import time

from kit import CONTROL, ask, cluster, end, gw, owner, until

with cluster(shards=1, settings=["maxmemory=100mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    wire = socket.create_connection(("127.0.0.1", owner(nodes, "c")[0]["port"] if CONTROL else g.port), 20)
    wire.sendall(b"HELLO 3\r\nSSUBSCRIBE c\r\nSPUBLISH c text\r\nSUNSUBSCRIBE c\r\nPING\r\n")
    got = b""
    while b"PONG" not in got:
        part = wire.recv(65536)
        assert part, got
        got += part
    time.sleep(0.5)
    wire.sendall(b"PING\r\n")
    got += wire.recv(65536)
    end(b"smessage" in got, f"the replies ended with {got[-120:]}")
