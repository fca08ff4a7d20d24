"""Certificates and secrets that keep nodes apart are named, and renewed certificates are picked up."""

import datetime
import re
import resource
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest
from harness import Connection, quorate, wait_until


def issue(folder, name, issuer=None, authority=False, use="serverAuth,clientAuth", hours=(-24, 24 * 90)):
    """Makes NAME.pem and NAME.key, valid between two times that are given in hours from now."""
    now = datetime.datetime.now(datetime.timezone.utc)
    start, end = ((now + datetime.timedelta(hours=h)).strftime("%Y%m%d%H%M%SZ") for h in hours)
    extensions = f"subjectAltName=IP:127.0.0.1\nextendedKeyUsage={use}"
    (folder / "index").write_text("")
    (folder / "ca.conf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=index\nserial=serial\nnew_certs_dir=.\ndefault_md=sha256\n"
        "policy=any\nx509_extensions=more\n[any]\ncommonName=supplied\n[more]\n"
        + ("basicConstraints=critical,CA:true" if authority else extensions)
    )
    signer = f"-cert {issuer}.pem -keyfile {issuer}.key" if issuer else f"-selfsign -keyfile {name}.key"
    for command in (
        f"req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout {name}.key -out csr",
        f"ca -batch -notext -config ca.conf -rand_serial {signer} -startdate {start} -enddate {end} -in csr "
        f"-out {name}.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)
    return {"tls_cert_file": folder / f"{name}.pem", "tls_key_file": folder / f"{name}.key"}


@pytest.fixture
def files(folder):
    issue(folder, "root", authority=True)
    return issue(folder, "node", "root") | {"tls_ca_file": folder / "root.pem"}


def problems(node, kind):
    return " ".join(p["text"] for p in node.admin("STATUS")["problems"] if p["kind"] == kind)


def expiry(node):
    with socket.create_connection((node.host, node.port)) as http:
        http.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        return int(re.search(r"^quorate_certificate_expiry_seconds (\d+)", http.makefile().read(), re.M)[1])


def test_an_intermediate_serves_as_the_authority(make_cluster, folder, files):
    issue(folder, "middle", "root", authority=True)
    files = issue(folder, "leaf", "middle") | {"tls_ca_file": folder / "middle.pem"}
    env = {"QUORATE_TLS_CA_FILE": str(folder / "middle.pem")}
    cluster = make_cluster(shards=1, start=False, tls="all", env=env, **files)
    cluster.tls = ssl.create_default_context(cafile=folder / "root.pem")
    cluster.start()
    cluster.create(1, 2)
    assert cluster.call("SET", "k", 1) == "OK" and not problems(cluster.primary(), "certificate")


def test_expiry_is_announced_and_a_renewal_needs_no_restart(make_cluster, folder, files):
    issue(folder, "node", "root", hours=(-24 * 88, 48))
    cluster = make_cluster(shards=1, tls="replication", **files)
    node = cluster.primary()
    wait_until(lambda: "certificate that expires on" in problems(node, "certificate"), "a warning")
    assert abs(expiry(node) - time.time() - 48 * 3600) < 600

    renewed = issue(folder, "renewed", "root")
    shutil.copy(renewed["tls_cert_file"], files["tls_cert_file"])
    wait_until(lambda: "keeps the old ones" in problems(node, "certificate"), "the key to be missed")
    shutil.copy(renewed["tls_key_file"], files["tls_key_file"])
    wait_until(lambda: not problems(node, "certificate"), "the renewal")
    assert expiry(node) > time.time() + 80 * 24 * 3600
    cluster.replicas()[0].restart()
    cluster.wait_healthy()


def test_a_renewal_that_finds_no_descriptor_is_tried_again(make_cluster, folder, files):
    # With no descriptor, UBSan's vptr check reports sound objects, and cannot read a file of suppressions.
    no_check = b"void __ubsan_handle_dynamic_type_cache_miss_abort(void) {}"
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", folder / "no_check.so"], input=no_check, check=True)
    env = {"LD_PRELOAD": str(folder / "no_check.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    cluster = make_cluster(shards=1, replicas=0, env=env, tls="replication", **files)
    node = cluster.primary()
    renewed = issue(folder, "renewed", "root", hours=(-24, 24 * 30))
    limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    for name, path in renewed.items():
        path.rename(files[name])
    wait_until(lambda: "keeps the old ones" in node.log(), "the reload to fail")
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: expiry(node) < time.time() + 31 * 24 * 3600, "the renewal", timeout=20)
    wait_until(lambda: not problems(node, "certificate"), "the problem to end")


@pytest.mark.parametrize(
    "fault, own, link",
    [
        ({"hours": (-48, -24)}, "expired on", "expired"),
        ({"use": "serverAuth"}, "serverAuth and clientAuth", "(unsupported|unsuitable) certificate"),
        ({"issuer": "other"}, "unable to get local issuer", "unknown ca|local issuer"),
    ],
    ids=["expired", "server-only", "another authority"],
)
def test_a_certificate_that_peers_refuse_is_named(make_cluster, folder, files, fault, own, link):
    issue(folder, "other", authority=True)
    cluster = make_cluster(shards=1, tls="replication", **files)
    primary, node = cluster.copies()[:2]
    node.settings |= issue(folder, "bad", **{"issuer": "root"} | fault)
    node.restart()
    wait_until(lambda: own in problems(primary, "certificate"), "the certificate's fault in status")
    wait_until(
        lambda: re.search(f"TLS: .*({link})", problems(primary, "links")), "the link's fault in status"
    )
    wait_until(lambda: own in node.log() and re.search(link, primary.log()), "both logs' lines")


@pytest.mark.parametrize(
    "fault",
    [{"hours": (-48, -24)}, {"hours": (24, 48)}, {"use": "serverAuth"}, {"issuer": "other"}],
    ids=["expired", "early", "server-only", "another authority"],
)
def test_a_sound_certificate_does_not_give_way_to_a_flawed_one(make_cluster, folder, files, fault):
    issue(folder, "other", authority=True)
    cluster = make_cluster(shards=1, tls="replication", **files)
    primary, replica = cluster.copies()[:2]
    sound = expiry(primary)
    replica.settings |= issue(folder, "own", "root")
    for name, path in issue(folder, "bad", **{"issuer": "root"} | fault).items():
        path.rename(files[name])
    kept = f"keeps the old ones: {files['tls_cert_file']}: "
    wait_until(lambda: kept in problems(primary, "certificate"), "the refusal")
    assert expiry(primary) == sound
    replica.restart()
    wait_until(lambda: replica in cluster.replicas(), "a new link to the primary")
    cluster.wait_identical()


def test_another_cluster_secret_is_named(make_cluster):
    cluster = make_cluster(shards=1, env={"QUORATE_CLUSTER_SECRET": "the-cluster-secret-value"})
    primary, node = cluster.copies()[:2]
    node.env = {"QUORATE_CLUSTER_SECRET": "another-cluster-secret"}
    node.restart()
    wait_until(
        lambda: "does not have its cluster secret" in problems(primary, "secret"), "the secret in status"
    )
    wait_until(lambda: "does not have its cluster secret" in node.log(), "the secret in the node's log")


def test_a_client_that_uses_nagle_gets_its_first_reply_with_no_delayed_acknowledgement(make_cluster, files):
    cluster = make_cluster(shards=1, replicas=0, start=False, tls="clients", **files)
    cluster.tls = ssl.create_default_context(cafile=files["tls_ca_file"])
    cluster.start()

    def first_reply():
        plain = socket.create_connection(("127.0.0.1", cluster.nodes[0].port))
        with cluster.tls.wrap_socket(plain, server_hostname="127.0.0.1") as client:
            began = time.monotonic()
            client.sendall(b"PING\r\n")
            assert client.recv(7) == b"+PONG\r\n"
            return time.monotonic() - began

    # The kernel's delay is 40 ms or more every time, so one quicker reply shows that it is gone.
    wait_until(lambda: first_reply() < 0.03, "a reply that waited for no timer", timeout=20)


def test_up_works_with_tls_for_replication_only(folder, ports, files):
    port = ports.take(3)
    settings = [f"--set={name.replace('_', '-')}={path}" for name, path in files.items()]
    quorate(
        "up",
        "--shards",
        1,
        "--port",
        port,
        "--dir",
        folder / "c",
        "--detach",
        "--timeout",
        20,
        "--set=tls=replication",
        *settings,
    )
    with Connection("127.0.0.1", port) as client:
        assert client.call("PING") == "PONG"


def test_the_manuals_certificates_pass_a_strict_check(folder):
    manual = (Path(__file__).parents[2] / "docs/operations.md").read_text()
    (block,) = (part.removeprefix("sh") for part in manual.split("```") if "-keyout authority.key" in part)
    subprocess.run(["bash", "-ec", block], cwd=folder, check=True, capture_output=True)
    verify = ["openssl", "verify", "-x509_strict", "-CAfile", "authority.pem", "m1.example.pem"]
    assert subprocess.run(verify, cwd=folder).returncode == 0
