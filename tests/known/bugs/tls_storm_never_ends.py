"""6,000 TLS clients connect to a primary within a second, as after a failover. Each gives up after 2 s, and dials again. One that gets its PONG stays, and is idle.

The certificate is RSA-2048, and the curve P-384. In the control they wait for as long as it takes. With --gateway or --valkey, the storm goes there. It needs the `openssl` command.
Right: all are connected within 40 s, which is several times what the handshakes take.
"""

import collections
import contextlib
import multiprocessing
import os
import resource
import selectors
import socket
import ssl
import subprocess
import sys
import tempfile
import time

from kit import CONTROL, cluster, end, gw, tool

CLIENTS, PATIENCE, SECONDS = (
    int(os.environ.get("CLIENTS", 6000)),
    1e9 if CONTROL else float(os.environ.get("PATIENCE", 2)),
    40,
)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
trust.set_ecdh_curve(os.environ.get("CURVE", "secp384r1"))
connected, dialled = multiprocessing.Value("i"), multiprocessing.Value("i")


def storm(port, count):
    waiting, deadlines, kept, started, begun = (
        selectors.DefaultSelector(),
        collections.deque(),
        [],
        time.time(),
        0,
    )

    def dial():
        attempt = {"s": socket.socket(), "stage": 0}
        attempt["s"].setblocking(False)
        attempt["s"].connect_ex(("127.0.0.1", port))
        attempt["fd"] = attempt["s"].fileno()
        waiting.register(attempt["fd"], selectors.EVENT_WRITE, attempt)
        deadlines.append((time.time() + PATIENCE, attempt))
        with dialled.get_lock():
            dialled.value += 1

    while True:
        while begun < min(count, (time.time() - started) * count):
            dial()
            begun += 1
        for key, _ in waiting.select(0.01):
            attempt = key.data
            try:
                if attempt["stage"] == 0:
                    attempt.update(
                        s=trust.wrap_socket(
                            attempt["s"], server_hostname="127.0.0.1", do_handshake_on_connect=False
                        ),
                        stage=1,
                    )
                    waiting.modify(key.fd, selectors.EVENT_READ, attempt)
                if attempt["stage"] == 1:
                    attempt["s"].do_handshake()
                    attempt["s"].send(b"PING\r\n")
                    attempt["stage"] = 2
                if attempt["s"].recv(100) == b"+PONG\r\n":
                    attempt["stage"] = 3
                    kept.append(attempt)
                    with connected.get_lock():
                        connected.value += 1
                waiting.unregister(key.fd)
            except ssl.SSLWantReadError:
                pass
            except OSError:
                waiting.unregister(key.fd)
        while deadlines and deadlines[0][0] < time.time():
            attempt = deadlines.popleft()[1]
            if attempt["stage"] != 3:
                with contextlib.suppress(KeyError):
                    waiting.unregister(attempt["fd"])
                attempt["s"].close()
                dial()


def judge(port, pid):
    old = trust.wrap_socket(socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1")

    def processor():
        return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / 100

    crowds = [multiprocessing.Process(target=storm, args=(port, CLIENTS // 2), daemon=True) for _ in range(2)]
    started, before, waits, course = time.time(), processor(), [], {}
    try:
        for crowd in crowds:
            crowd.start()
        while connected.value < CLIENTS and time.time() < started + SECONDS:
            asked = time.time()
            old.sendall(b"INCR n\r\n")
            old.recv(200)
            waits.append(time.time() - asked)
            course[int(asked - started) // 5] = connected.value
            time.sleep(0.05)
        assert all(crowd.is_alive() for crowd in crowds)
    finally:
        for crowd in crowds:
            crowd.kill()
    print("connected, every 5 s:", *course.values())
    print(
        f"an earlier client's writes took {sorted(waits)[len(waits) // 2] * 1000:.0f} ms at the median, and {max(waits) * 1000:.0f} ms at worst"
    )
    end(
        connected.value == CLIENTS,
        f"{connected.value} of {CLIENTS} connected in {time.time() - started:.0f} s, "
        f"after {dialled.value} attempts and {processor() - before:.0f} s of the server's processor time",
    )


with tempfile.TemporaryDirectory() as folder:
    pem, key = f"{folder}/node.pem", f"{folder}/node.key"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-keyout",
            key,
            "-out",
            pem,
            "-subj",
            "/CN=node",
            "-days",
            "90",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        ],
        check=True,
        capture_output=True,
    )
    trust.load_verify_locations(pem)
    if "--valkey" in sys.argv:
        server = subprocess.Popen(
            [
                f"{os.environ['VALKEY_BIN']}/valkey-server",
                "--port",
                "0",
                "--tls-port",
                "9000",
                "--tls-cert-file",
                pem,
                "--tls-key-file",
                key,
                "--tls-auth-clients",
                "no",
                "--save",
                "",
            ],
            stdout=subprocess.DEVNULL,
            cwd=folder,
        )
        try:
            time.sleep(1)
            judge(9000, server.pid)
        finally:
            server.kill()
    elif "--gateway" in sys.argv:
        with (
            cluster(shards=1) as (root, nodes),
            gw(nodes, 8990, "--listen-cert-file", pem, "--listen-key-file", key) as gateway,
        ):
            judge(8990, gateway.pid)
    else:
        with cluster(
            shards=1,
            settings=["tls=all", f"tls-cert-file={pem}", f"tls-key-file={key}", f"tls-ca-file={pem}"],
        ) as (root, nodes):
            first_row = tool("status", "127.0.0.1:9000", "--tls-ca-file", pem)[1].splitlines()[1]
            primary = next(n for n in nodes if first_row.split()[4].endswith(str(n["port"])))
            judge(primary["port"], primary["pid"])
