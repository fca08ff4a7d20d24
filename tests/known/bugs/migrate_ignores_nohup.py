"""`nohup quorate migrate --follow &`, and then the terminal hangs up. The control sends no SIGHUP."""

import contextlib
import signal
import subprocess
import time

from kit import CONTROL, QUORATE, ask, cluster, end, until

with (
    cluster(shards=1, replicas=0) as (root, nodes),
    cluster(shards=1, replicas=0, port=9100),
    contextlib.ExitStack() as stack,
):
    ask(9000, "SET", "k", 1)
    log = open(root / "log", "w")
    migrate = subprocess.Popen(
        ["nohup", QUORATE, "migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:9100", "--follow"],
        stdin=subprocess.DEVNULL,
        stdout=log,
        stderr=log,
    )
    stack.callback(migrate.kill)
    assert until(lambda: "Ready" in (root / "log").read_text(), 20)
    if not CONTROL:
        migrate.send_signal(signal.SIGHUP)
    time.sleep(2)
    end(migrate.poll() is None, f"exit {migrate.poll()}: {(root / 'log').read_text().splitlines()[-1]}")
