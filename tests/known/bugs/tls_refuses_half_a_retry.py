"""With TLS, a refusal must not reach into the client's retry, refusing its start and running its rest.

The shard is full. The client writes each request by itself (one TLS record each): RPUSH q first, 1,500 reads of another slot, DEL of the ballast,
a BLPOP of 0.5 s in another slot, and PING. It reads the replies up to the DEL's, so it knows of the refusal and that there is room again.
It then sends 1,000 RPUSHes on q in one write, and sends again those that are refused. --control leaves TLS out.
"""

import signal
import ssl
import subprocess
import tempfile
import time

from kit import CONTROL, C, Error, children, end, tool, until

with tempfile.TemporaryDirectory() as root, children() as spawn:
    cert, key = f"{root}/c.pem", f"{root}/k.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=node",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            key,
            "-out",
            cert,
        ],
        check=True,
        capture_output=True,
    )
    tls = (
        []
        if CONTROL
        else ["--tls", "clients", "--tls-cert-file", cert, "--tls-key-file", key, "--tls-ca-file", cert]
    )
    node = spawn(["quorate", "node", "--port", "9000", "--dir", f"{root}/n", "--maxmemory", "32mb", *tls])
    time.sleep(1)
    c = C(9000)
    if tls:
        c.f.close()
        c.s = ssl.create_default_context(cafile=cert).wrap_socket(c.s, server_hostname="127.0.0.1")
        c.f = c.s.makefile("rb")
    code, text = tool(
        "create", "--replicas", 0, "127.0.0.1:9000", *(["--tls-ca-file", cert] if tls else []), input="yes\n"
    )
    assert code == 0, text
    wrong = 0
    for attempt in range(5):
        assert until(lambda: c("SET", "ballast", "x") == "OK", 10)
        c("DEL", "q")
        assert c("SET", "ballast", "x" * (40 << 20)) == "OK" and c("SET", "probe", "x").startswith("OOM")
        jobs = [("RPUSH", "q", i) for i in range(1000)]
        first = [jobs[0]] + [("GET", "{other}")] * 1500 + [("DEL", "ballast")]
        node.send_signal(signal.SIGSTOP)  # It stands for a busy moment.
        for request in first + [("BLPOP", "{other}l", 0.5), ("PING",)]:
            c.send(request)
        node.send_signal(signal.SIGCONT)
        assert [c.read() for _ in first][0].startswith("OOM")
        c.send(*jobs)
        assert [c.read(), c.read()] == [None, "PONG"]
        refused = [job for job in jobs if isinstance(c.read(), Error)]
        if refused:
            c.pipeline(refused)
        held = [int(x) for x in c("LRANGE", "q", 0, -1)]
        print(f"of the retry, {len(refused)} of 1000 were refused; the list begins with {held[0]}")
        wrong += held != list(range(1000))
    end(wrong == 0, f"{wrong} of 5 retries ran requests behind refused ones of the same slot")
