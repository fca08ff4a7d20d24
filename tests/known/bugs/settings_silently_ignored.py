"""Settings that a node accepts and then ignores, with no word: two from the environment that should outrank the file, and a demand for client certificates.

In the control the password and the patterns come by flags, and no certificates are demanded.
Right: each takes effect, or the node refuses to start.
"""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

from kit import CONTROL, QUORATE, C, end, until


def outcome(lines, flags, variables, judge):
    with tempfile.TemporaryDirectory() as folder:
        for name in ("old", "new"):
            Path(folder, name).write_text(f"{name}-password\n")
        Path(folder, "node.conf").write_text(
            "".join(f"{line}\n" for line in ["dir data", "port 9000", *lines])
        )
        node = subprocess.Popen(
            [QUORATE, "node", "--config", "node.conf", *flags],
            cwd=folder,
            env={**os.environ, **variables},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            assert until(lambda: node.poll() is not None or C(9000)("PING"), 10)
            return node.poll() is not None or judge(C(9000))
        finally:
            node.send_signal(signal.SIGINT)
            node.wait()


results = {
    "QUORATE_PASSWORD outranks the file's password-file": outcome(
        ["password-file old"],
        *((["--password-file", "new"], {}) if CONTROL else ([], {"QUORATE_PASSWORD": "new-password"})),
        lambda c: c("AUTH", "old-password") != "OK" and c("AUTH", "new-password") == "OK",
    ),
    "an empty QUORATE_EVICTABLE_KEYS turns off the file's eviction": outcome(
        ["evictable-keys *"],
        *((["--evictable-keys", ""], {}) if CONTROL else ([], {"QUORATE_EVICTABLE_KEYS": ""})),
        lambda c: c("CONFIG", "GET", "evictable-keys")[1] == "",
    ),
    "tls-auth-clients yes keeps out a client with no certificate": outcome(
        [] if CONTROL else ["tls-auth-clients yes"], [], {}, lambda c: CONTROL or c("PING") != "PONG"
    ),
}
end(
    all(results.values()),
    "\n".join(f"{'right' if right else 'WRONG'}: {claim}" for claim, right in results.items()),
)
