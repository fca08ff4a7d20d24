"""Certificates for a run with TLS. Nodes, gateways, tools and the audit's clients all find them by the environment."""

import os
import subprocess
from pathlib import Path

FILES = {"CA": "authorities.pem", "CERT": "node.pem", "KEY": "node.key"}
NEW = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365".split()


def replace(path, text):
    fresh = Path(f"{path}.new")
    fresh.write_text(text)
    fresh.rename(path)


def path_of(kind):
    return Path(os.environ[f"QUORATE_TLS_{kind}_FILE"])


def issue(name):
    """A new authority's certificate, and a certificate and key from it that suit every host."""
    stem = path_of("CA").with_name(name)
    hosts = ",".join(["IP:127.0.0.1", *(f"IP:10.9.0.{i}" for i in range(1, 255))])
    authority = ["-subj", f"/CN={name}", "-keyout", f"{stem}.ca-key", "-out", f"{stem}.ca"]
    node = ["-subj", "/CN=node", "-keyout", f"{stem}.key", "-out", f"{stem}.pem"]
    node += ["-CA", f"{stem}.ca", "-CAkey", f"{stem}.ca-key", "-addext", f"subjectAltName={hosts}"]
    node += ["-addext", "extendedKeyUsage=serverAuth,clientAuth", "-addext", "basicConstraints=CA:FALSE"]
    for options in (authority, node):
        subprocess.run([*NEW, *options], check=True, capture_output=True)
    return [Path(f"{stem}.{ending}").read_text() for ending in ("ca", "pem", "key")]


def turn_on(folder):
    folder.mkdir(parents=True)
    os.environ |= {f"QUORATE_TLS_{kind}_FILE": str(folder / name) for kind, name in FILES.items()}
    os.environ["QUORATE_TLS"] = "all"
    for kind, text in zip(FILES, issue("first")):
        replace(path_of(kind), text)
