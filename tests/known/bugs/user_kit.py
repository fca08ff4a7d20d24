"""What these reproductions share: certificates, password files and a following backup."""

import datetime
import os
import re
import subprocess

import kit

NEW = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30".split()


def authority(root, name):
    subprocess.run(
        [
            *NEW,
            "-subj",
            f"/CN={name}",
            "-keyout",
            f"{name}.key",
            "-out",
            f"{name}.pem",
            "-addext",
            "keyUsage=critical,keyCertSign",
        ],
        cwd=root,
        check=True,
        capture_output=True,
    )
    return (root / f"{name}.pem").read_text()


def certificate(root, issuer, names="IP:127.0.0.1"):
    """The text of a node's certificate, and of its key."""
    subprocess.run(
        [
            *NEW,
            "-subj",
            "/CN=node",
            "-CA",
            f"{issuer}.pem",
            "-CAkey",
            f"{issuer}.key",
            "-keyout",
            "made.key",
            "-out",
            "made.pem",
            "-addext",
            f"subjectAltName={names}",
            "-addext",
            "extendedKeyUsage=serverAuth,clientAuth",
            "-addext",
            "basicConstraints=CA:FALSE",
        ],
        cwd=root,
        check=True,
        capture_output=True,
    )
    return (root / "made.pem").read_text(), (root / "made.key").read_text()


def put(path, text):
    """Renames a complete file over the path."""
    path.with_suffix(".part").write_text(text)
    os.rename(path.with_suffix(".part"), path)
    return path


def must(*args, **how):
    status, text = kit.tool(*args, timeout=90, **how)
    assert status == 0, (args, text)
    return text


def follow(root, address, *flags):
    """Starts a following backup, and waits until it has saved something."""
    process = subprocess.Popen(
        [kit.QUORATE, "backup", address, root / "live", "--follow", *map(str, flags)],
        stdout=open(root / "follow.log", "w"),
        stderr=subprocess.STDOUT,
    )
    if not kit.until(lambda: saved_through(root) > 0, 30):
        process.kill()
        raise AssertionError((root / "follow.log").read_text())
    return process


def saved_through(root):
    times = re.findall(r"Saved through (\S+)Z,", (root / "follow.log").read_text())
    return datetime.datetime.fromisoformat(times[-1] + "+00:00").timestamp() if times else 0


def last_line(root):
    return (root / "follow.log").read_text().splitlines()[-1]
