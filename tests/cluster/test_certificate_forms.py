"""Names and chain files that other programs accept."""

import re
import shlex
import socket
import ssl
import subprocess
import time
from datetime import datetime

import pytest
from harness import QUORATE, wait_until
from harness.certificates import make_certificates


@pytest.fixture
def node(make_cluster, folder):
    files, authority = make_certificates(folder, "DNS:node.test,IP:127.0.0.1"), folder / "root.pem"
    cluster = make_cluster(1, 0, start=False, env={"QUORATE_TLS_CA_FILE": str(authority)}, tls="all", **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(1, 0)
    return cluster.primary()


def test_an_absolute_name_matches_its_certificate(node, folder, with_mount):
    (folder / "hosts").write_text("127.0.0.1 node.test. other.test.\n")

    def status(name):
        command = [*with_mount(f"--bind {folder}/hosts /etc/hosts"), QUORATE, "status", f"{name}:{node.port}"]
        return subprocess.run([*command, f"--tls-ca-file={folder}/root.pem"], capture_output=True, text=True)

    assert (done := status("node.test.")).returncode == 0, done.stderr
    assert "hostname mismatch" in status("other.test.").stderr


@pytest.mark.parametrize(("spare_days", "days_left"), [(-1, 30), (2, 2)])
def test_a_spare_certificate_of_a_renewed_chain_counts_unless_it_has_expired(
    node, folder, spare_days, days_left
):
    def openssl(words):
        return subprocess.run(["openssl", *shlex.split(words)], cwd=folder, check=True, capture_output=True)

    openssl("req -x509 -newkey ed25519 -nodes -subj /CN=elder -keyout elder.key -out elder.pem")
    openssl(f"x509 -in root.pem -CA elder.pem -CAkey elder.key -days {spare_days} -out cross.pem")
    same = "-key node.key -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    renewed = openssl(f"req -x509 {same} -CA root.pem -CAkey root.key -set_serial 2").stdout
    (folder / "next.pem").write_bytes(renewed + (folder / "cross.pem").read_bytes())
    (folder / "next.pem").rename(folder / "node.pem")
    trust = ssl.create_default_context(cafile=folder / "root.pem")

    def served():
        with trust.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as link:
            link.connect(("127.0.0.1", node.port))
            return int(link.getpeercert()["serialNumber"], 16)

    wait_until(lambda: served() == 2, "the renewed certificate")
    (expiry,) = wait_until(lambda: re.findall(r"changed TLS files.* expires on (.*) UTC", node.log()))
    assert round((datetime.fromisoformat(f"{expiry}Z").timestamp() - time.time()) / 86400) == days_left


def test_a_spare_certificate_that_expires_while_the_node_runs_hides_no_failed_renewal(node, folder):
    (folder / "issued").touch()
    (folder / "ca.cnf").write_text(
        "[ca]\ndefault_ca=elder\n[elder]\ndatabase=issued\nnew_certs_dir=.\nrand_serial=yes\n"
        "default_md=default\npolicy=names\n[names]\ncommonName=supplied\n"
    )
    end = int(time.time()) + 6
    for words in (
        "req -x509 -newkey ed25519 -nodes -subj /CN=elder -keyout elder.key -out elder.pem",
        "x509 -x509toreq -in root.pem -key root.key -out cross.csr",
        "ca -batch -notext -config ca.cnf -cert elder.pem -keyfile elder.key -in cross.csr -out cross.pem "
        f"-enddate {time.strftime('%Y%m%d%H%M%SZ', time.gmtime(end))}",
    ):
        subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)
    (folder / "next.pem").write_text((folder / "node.pem").read_text() + (folder / "cross.pem").read_text())
    (folder / "next.pem").rename(folder / "node.pem")
    wait_until(lambda: "Loaded the changed TLS files" in node.log(), "the longer chain")
    wait_until(lambda: time.time() > end + 1, "the spare certificate to expire")
    (folder / "elder.key").rename(folder / "node.key")
    wait_until(lambda: "keeps the old ones" in node.call("QUORATE", "STATUS"), "the failed renewal")
    assert "expired" not in node.call("QUORATE", "STATUS")
