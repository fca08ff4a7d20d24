"""Nodes give up a working certificate for a replacement that they can tell is unusable. It needs the `openssl` command.

With `tls all`, the certificate and key are replaced, by renaming as the manual says, with a pair that has expired (last year's files, deployed by mistake).
In the control the new pair is valid.
Right: the nodes keep the old pair and report a problem, so new clients and `quorate status` still get in.
"""

import os
import socket
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, cluster, end, tool

with tempfile.TemporaryDirectory() as folder:

    def openssl(*words):
        return subprocess.run(["openssl", *map(str, words)], cwd=folder, check=True, capture_output=True)

    new_key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    openssl(
        "req",
        "-x509",
        *new_key,
        "-keyout",
        "ca.key",
        "-out",
        "ca.pem",
        "-subj",
        "/CN=authority",
        "-days",
        365,
    )
    Path(folder, "ext").write_text("subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n")

    def deploy(days):
        openssl("req", *new_key, "-keyout", "new.key", "-out", "new.csr", "-subj", "/CN=node")
        openssl(
            "x509",
            "-req",
            "-in",
            "new.csr",
            "-CA",
            "ca.pem",
            "-CAkey",
            "ca.key",
            "-days",
            days,
            "-extfile",
            "ext",
            "-out",
            "new.pem",
        )
        for kind in ("pem", "key"):
            os.rename(f"{folder}/new.{kind}", f"{folder}/node.{kind}")

    def gets_in(port):
        trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trust.load_verify_locations(f"{folder}/ca.pem")
        try:
            with trust.wrap_socket(
                socket.create_connection(("127.0.0.1", port), 5), server_hostname="127.0.0.1"
            ) as s:
                s.sendall(b"PING\r\n")
                return s.recv(100) == b"+PONG\r\n"
        except OSError as error:
            print(port, error)

    deploy(90)
    settings = [
        "tls=all",
        f"tls-cert-file={folder}/node.pem",
        f"tls-key-file={folder}/node.key",
        f"tls-ca-file={folder}/ca.pem",
    ]
    with cluster(shards=1, settings=settings) as (root, nodes):
        assert all(gets_in(n["port"]) for n in nodes)
        deploy(90 if CONTROL else -1)
        time.sleep(3)
        served = sum(bool(gets_in(n["port"])) for n in nodes)
        print(
            "status:",
            tool("status", "127.0.0.1:9000", "--tls-ca-file", f"{folder}/ca.pem")[1].splitlines()[-1],
        )
        end(served == len(nodes), f"{served} of {len(nodes)} nodes accept a new client")
