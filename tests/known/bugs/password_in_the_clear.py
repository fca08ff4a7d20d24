"""The nodes use TLS, and a gateway listens without it. `hotkeys`, `set`, `user` and `reload` are given the gateway's address, as the manual says.
The password must not reach a node's port unencrypted, and each must work. The control gives them a node's address and the authority. It needs openssl."""

import contextlib
import os
import socket
import subprocess
import tempfile
import time

from kit import CONTROL, C, cluster, end, gw, tool


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


os.environ["QUORATE_PASSWORD"] = PASSWORD = "admin-pw-4242"
with tempfile.TemporaryDirectory() as d:
    subprocess.run(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 9 -subj /CN=q -addext subjectAltName=IP:127.0.0.1,DNS:localhost -keyout {d}/key -out {d}/cert".split(),
        check=True,
        capture_output=True,
    )
    trust = ["--tls-ca-file", f"{d}/cert"]
    with (
        cluster(
            shards=2,
            settings=["tls=all", f"tls-cert-file={d}/cert", f"tls-key-file={d}/key", f"tls-ca-file={d}/cert"],
            env={**os.environ, "QUORATE_TLS_CA_FILE": f"{d}/cert"},
        ) as (root, nodes),
        gw(nodes, 8990, *trust) as g,
    ):
        c = login(g.port, PASSWORD)
        assert set(c.pipeline([["SET", "hot", 1]] * 5000)) == {"OK"}
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))
        tap.bind(("lo", 0))
        clear = set()  # This script's own loopback.

        def watch():
            while packet := tap.recv(70000):
                if PASSWORD.encode() in packet:
                    clear.add(int.from_bytes(packet[36:38], "big"))

        background(watch)
        at = ["127.0.0.1:9000", *trust] if CONTROL else ["127.0.0.1:8990"]
        done = {
            words[0]: tool(words[0], *at, *words[1:], timeout=40)
            for words in (["hotkeys"], ["set", "script-time", "2s"], ["user", "app", "on"], ["reload"])
        }
        time.sleep(0.5)
        clear.discard(g.port)
        print({k: (code, said[:70]) for k, (code, said) in done.items()})
        end(
            not clear and "hot" in done["hotkeys"][1].split() and not any(code for code, _ in done.values()),
            f"the password went in the clear to {len(clear)} of {len(nodes)} nodes; exits {[code for code, _ in done.values()]}",
        )
