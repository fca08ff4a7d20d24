"""An idle cluster with `tls replication`, many nodes to a core, is killed and started again. --control: with no TLS."""

import binascii
import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, ask, children, end, tool, until

N, CORES = int(os.environ.get("NODES", 120)), int(os.environ.get("CORES", 3))
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
PORTS, SHARDS = range(9000, 9000 + N), N // 3
KEYS = [
    next(k for k in range(10**6) if binascii.crc_hqx(b"%d" % k, 0) % 16384 * SHARDS * 4 // 16384 == 4 * s + 2)
    for s in range(SHARDS)
]
with (
    tempfile.TemporaryDirectory() as root,
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    children() as spawn,
):
    # As docs/operations.md makes them.
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    subprocess.run(
        f"{new} -days 3650 -subj /CN=quorate -keyout a.key -out a.pem && {new} -days 365 -subj /CN=n -CA a.pem -CAkey a.key -keyout n.key -out n.pem "
        "-addext subjectAltName=IP:127.0.0.1 -addext extendedKeyUsage=serverAuth,clientAuth -addext basicConstraints=CA:FALSE",
        shell=True,
        check=True,
        cwd=root,
        capture_output=True,
    )
    TLS = (
        []
        if CONTROL
        else [
            "--tls",
            "replication",
            "--tls-cert-file",
            f"{root}/n.pem",
            "--tls-key-file",
            f"{root}/n.key",
            "--tls-ca-file",
            f"{root}/a.pem",
        ]
    )

    def start(p, tls):
        return spawn(
            [
                "quorate",
                *map(
                    str,
                    [
                        "node",
                        "--dir",
                        f"{root}/{p}",
                        "--port",
                        p,
                        "--rack",
                        f"r{p % 3}",
                        "--host",
                        f"h{p % 15}",
                        "--maxmemory",
                        "100mb",
                        "--ring-folder",
                        rings,
                        "--join",
                        "127.0.0.1:9000,127.0.0.1:9001",
                        *tls,
                    ],
                ),
            ]
        )

    def serving():
        try:
            return all(ask(9000 + k % N, "SET", k, 1) == "OK" for k in KEYS)
        except OSError:
            return False

    def whole():
        return tool("status", "--strict", "127.0.0.1:9000")[1].count("copies in sync") == 0 and serving()

    def opened():
        return (t := [row.split() for row in open("/proc/net/snmp") if row.startswith("Tcp")][1]) and int(
            t[6]
        )

    nodes = [start(p, []) for p in PORTS]  # Formed with no TLS, since `create` meets the same storm.
    assert tool("create", "--replicas", 2, *(f"127.0.0.1:{p}" for p in PORTS))[0] == 0 and until(serving, 20)
    time.sleep(2)
    for n in nodes:
        n.send_signal(signal.SIGINT)
    for n in nodes:
        n.wait()
    t0, before = time.time(), opened()
    nodes = [start(p, TLS) for p in PORTS]
    LIMIT = int(os.environ.get("LIMIT", 60))
    back = until(serving, LIMIT)
    took = time.time() - t0
    end(
        back and took < 15,
        f"{N} idle nodes on {CORES} cores: {'every shard took a write after' if back else 'some shards still take no write after'} {took:.1f} s; {opened() - before} TCP connections were accepted",
    )
