"""6,000 TLS clients connect to a primary within a second, as after a failover. Each gives up after 2 s, and dials again.

The node has one core, its certificate is RSA-2048, and the curve is P-384. In the control, the clients never give up.
Right: all are connected within 40 s of the node's processor time, which is several times what the handshakes take.
"""

import collections
import contextlib
import multiprocessing
import os
import resource
import selectors
import socket
import ssl
import subprocess
import tempfile
import time

from kit import CONTROL, cluster, end, tool, until

CLIENTS, PATIENCE, SECONDS = 6000, 1e9 if CONTROL else 2, 40
# A handshake costs both sides about the same, so the clients get more cores than the node.
CROWDS = 3


class Client:
    """It keeps its hello until that is answered, so that dialling again costs this process little."""

    def __init__(self, trust):
        self.trust, self.served = trust, False
        self.make_hello()

    def make_hello(self):
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = self.trust.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
        self.hello, self.answered, self.asked = self.outgoing.read(), False, False

    def dial(self, port):
        if self.answered:
            self.make_hello()
        self.wire = socket.socket()
        self.wire.setblocking(False)
        self.wire.connect_ex(("127.0.0.1", port))

    def hear(self):
        """Returns whether it awaits more."""
        if not (received := self.wire.recv(65536)):
            return False
        self.answered = True
        self.incoming.write(received)
        with contextlib.suppress(ssl.SSLWantReadError):
            if not self.asked:
                self.tls.do_handshake()
                self.tls.write(b"PING\r\n")
                self.wire.sendall(self.outgoing.read())
                self.asked = True
            assert self.tls.read() == b"+PONG\r\n"
            self.served = True
        return not self.served


def storm(port, trust, ready, served):
    """They arrive within a second. One that is served stays, and is idle."""
    clients = [Client(trust) for _ in range(CLIENTS // CROWDS)]
    ready.wait()
    started = time.monotonic()
    dials = collections.deque((started + n / len(clients), client) for n, client in enumerate(clients))
    with selectors.DefaultSelector() as waiting:
        while True:
            now = time.monotonic()
            while dials and dials[0][0] < now:
                due, client = dials.popleft()
                if client.served:
                    continue
                if due > started + 1:
                    with contextlib.suppress(KeyError):
                        waiting.unregister(client.wire)
                    client.wire.close()
                client.dial(port)
                waiting.register(client.wire, selectors.EVENT_WRITE, client)
                dials.append((time.monotonic() + PATIENCE, client))
            for (wire, _, awaited, client), _ in waiting.select(0.01):
                with contextlib.suppress(ConnectionError):
                    if awaited == selectors.EVENT_WRITE:
                        wire.sendall(client.hello)
                        waiting.modify(wire, selectors.EVENT_READ, client)
                        continue
                    if client.hear():
                        continue
                waiting.unregister(wire)
                with served.get_lock():
                    served.value += client.served


def judge(node, pem):
    trust = ssl.create_default_context(cafile=pem)
    trust.set_ecdh_curve("secp384r1")
    core, *others = sorted(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{node['pid']}/task"):
        os.sched_setaffinity(int(thread), [core])
    os.sched_setaffinity(0, others)
    ready, served = multiprocessing.Barrier(CROWDS), multiprocessing.Value("i")

    def spent():
        return time.clock_gettime(~node["pid"] << 3 | 2)

    with contextlib.ExitStack() as cleanup:
        for _ in range(CROWDS):
            crowd = multiprocessing.Process(target=storm, args=(node["port"], trust, ready, served))
            crowd.start()
            cleanup.callback(crowd.kill)
        until(lambda: served.value == CLIENTS or spent() > SECONDS, 5 * SECONDS)
        assert len(multiprocessing.active_children()) == CROWDS
        assert served.value == CLIENTS or spent() > SECONDS
        end(
            served.value == CLIENTS,
            f"{served.value} got in after {spent():.0f} s of the node's processor time",
        )


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with tempfile.TemporaryDirectory() as folder:
    pem, key = f"{folder}/node.pem", f"{folder}/node.key"
    new = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*new.split(), "-days", "90", "-keyout", key, "-out", pem], check=True, capture_output=True
    )
    settings = ["tls=all", f"tls-cert-file={pem}", f"tls-key-file={key}", f"tls-ca-file={pem}"]
    with cluster(shards=1, settings=settings) as (_, nodes):
        primary = tool("status", "127.0.0.1:9000", "--tls-ca-file", pem)[1].splitlines()[1].split()[4]
        judge(next(node for node in nodes if primary.endswith(f":{node['port']}")), pem)
