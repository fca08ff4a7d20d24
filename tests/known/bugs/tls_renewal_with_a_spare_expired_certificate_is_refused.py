"""A node's certificate is renewed. The new chain file also carries an expired certificate that no path needs, as bundles with an old cross-signature do.

The control leaves that one out. Right: the node serves the renewed certificate, which `openssl verify` accepts with that very file.
"""

import os
import socket
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, children, end, until

with tempfile.TemporaryDirectory() as folder, children() as spawn:
    os.chdir(folder)

    def openssl(words):
        return subprocess.run(["openssl", *words.split()], check=True, capture_output=True)

    new = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    for root in "root", "elder":
        openssl(f"req -x509 {new} -days 99 -subj /CN={root} -keyout {root}.key -out {root}.crt")
    openssl("req -new -key root.key -subj /CN=root -addext basicConstraints=CA:true -out cross.csr")
    openssl(
        "x509 -req -in cross.csr -copy_extensions copy -CA elder.crt -CAkey elder.key -days 0 -out cross.crt"
    )
    openssl(f"req {new} -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.csr")
    for serial, days in (1, 1), (2, 90):
        openssl(
            f"x509 -req -in node.csr -copy_extensions copy -CA root.crt -CAkey root.key -days {days} -set_serial {serial} -out {serial}.crt"
        )
    Path("chain.crt").write_text(Path("1.crt").read_text())
    node = subprocess.Popen(
        [
            QUORATE,
            *"node --dir n --port 7000 --maxmemory 64mb --tls all --tls-ca-file root.crt --tls-cert-file chain.crt --tls-key-file node.key".split(),
        ],
        stderr=open("log", "w"),
    )
    try:
        trust = ssl.create_default_context(cafile="root.crt")
        trust.load_cert_chain("2.crt", "node.key")

        def served():
            with trust.wrap_socket(
                socket.create_connection(("127.0.0.1", 7000), 5), server_hostname="127.0.0.1"
            ) as link:
                return int(link.getpeercert()["serialNumber"], 16)

        assert until(lambda: served() == 1, 20), Path("log").read_text()
        time.sleep(2)
        Path("next.crt").write_text(
            Path("2.crt").read_text() + ("" if CONTROL else Path("cross.crt").read_text())
        )
        openssl("verify -CAfile root.crt -untrusted next.crt 2.crt")
        os.rename("next.crt", "chain.crt")
        renewed = until(lambda: time.sleep(0.3) or served() == 2, 25)
        print(Path("log").read_text()[-400:])
    finally:
        node.kill()
        node.wait()
end(renewed, f"the node serves the {'renewed' if renewed else 'old'} certificate")
