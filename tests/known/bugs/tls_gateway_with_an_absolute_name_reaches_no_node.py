"""Nodes with TLS announce absolute names, which end in a dot, and their certificate has those names. A gateway and a tool dial them.

In the control the names have no final dot. Right: both work, as curl does with the same name and authority.
"""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

from kit import CONTROL, C, children, end, tool, until
from pods_kit import Names

DOT = "" if CONTROL else "."
with tempfile.TemporaryDirectory() as folder, children() as spawn:
    root = Path(folder)
    names = Names(root)
    subprocess.run(
        [
            *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=store".split(),
            "-addext",
            "subjectAltName=DNS:*.store.test,IP:127.0.0.1",
            "-keyout",
            root / "key",
            "-out",
            root / "crt",
        ],
        check=True,
        capture_output=True,
    )
    os.environ.update(
        QUORATE_TLS_CA_FILE=f"{root}/crt",
        QUORATE_TLS_CERT_FILE=f"{root}/crt",
        QUORATE_TLS_KEY_FILE=f"{root}/key",
    )
    seed = f"n0.store.test{DOT}:7000"
    for n in range(3):
        names.table[f"n{n}.store.test"] = ["127.0.0.1"]
        spawn(
            [
                "quorate",
                "node",
                "--dir",
                root / f"n{n}",
                "--port",
                str(7000 + 10 * n),
                "--announce",
                f"n{n}.store.test{DOT}",
                "--host",
                f"m{n}",
                "--rack",
                f"r{n}",
                "--tls",
                "all",
                "--maxmemory",
                "64mb",
                "--join",
                seed,
            ]
        )
    assert until(
        lambda: [socket.create_connection(("127.0.0.1", 7000 + 10 * n)).close() for n in range(3)], 20
    )
    done = tool(
        "create", "--replicas", 2, *(f"n{n}.store.test:{7000 + 10 * n}" for n in range(3)), "--timeout", 20
    )
    print("create:", done[0], done[1][-200:])

    def curl():
        return (
            subprocess.run(
                [
                    "curl",
                    "-sf",
                    "--noproxy",
                    "*",
                    "--cacert",
                    root / "crt",
                    "--cert",
                    root / "crt",
                    "--key",
                    root / "key",
                    f"https://{seed}/ready",
                ],
                capture_output=True,
            ).returncode
            == 0
        )

    assert until(curl, 20), "curl does not reach a ready node"
    code, text = tool("status", seed)
    print("status:", code, text[-200:])
    spawn(["quorate", "gateway", "--port", "6379", "--join", seed])
    replies = []
    served = until(lambda: replies.append(C(6379)("SET", "k", 1)) or replies[-1] == "OK", 12)
end(served and code == 0, f"status exited with {code}, and the gateway gave {replies[-1:] or 'no reply'}")
