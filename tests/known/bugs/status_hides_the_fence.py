"""After a cut-over out of Quorate every write is refused. What does `quorate status` say? The control lifts the fence first."""

import signal
import subprocess
import time

from kit import CONTROL, QUORATE, ask, children, cluster, end, tool, until

with cluster(shards=2) as (root, nodes), cluster(shards=1, replicas=0, port=9100), children() as spawn:
    log = open(root / "log", "w")
    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:9100", "--follow"],
        stdout=log,
        stderr=log,
    )
    try:
        assert until(lambda: "Ready" in (root / "log").read_text(), 20)
        migrate.send_signal(signal.SIGINT)
        assert migrate.wait(30) == 0
    finally:
        migrate.kill()
    if CONTROL:
        assert tool("unfence", "127.0.0.1:9000")[0] == 0
    for _ in range(30):
        reply = ask(9000, "SET", "k", 1)
        time.sleep(0.1)
    code, said = tool("status", "127.0.0.1:9000", "--strict")
    end(
        (reply == "OK") == (code == 0),
        f"A write gets {reply!r}. status --strict exits with {code}: {said.splitlines()[-1]!r}",
    )
