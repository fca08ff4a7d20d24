"""An authority, root.pem, and a certificate that it signs."""

import subprocess
from pathlib import Path


def make_certificates(folder: Path, names: str = "IP:127.0.0.1") -> dict[str, object]:
    """Returns the node's settings for its certificate."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={0} -keyout {0}.key -out {0}.pem"
    signed = f" -addext subjectAltName={names} -CA root.pem -CAkey root.key"
    for line in (command.format("root"), command.format("node") + signed):
        subprocess.run(line.split(), cwd=folder, check=True, capture_output=True)
    return {"tls_cert_file": folder / "node.pem", "tls_key_file": folder / "node.key"}
