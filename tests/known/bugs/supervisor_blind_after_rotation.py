"""After the manual's rotation of the default user's password, `quorate up --supervise` silently stops noticing that a restarted node has frozen.

The control leaves the rotation out.
Right: the frozen node is killed and restarted within about 5 s.
"""

import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, end, tool, until

with tempfile.TemporaryDirectory() as folder:
    for name, text in (("old", "old-password"), ("new", "new-password"), ("password", "old-password")):
        Path(folder, name).write_text(text + "\n")
    up = subprocess.Popen(
        [
            QUORATE,
            "up",
            "--shards",
            "1",
            "--port",
            "9000",
            "--dir",
            "cluster",
            "--supervise",
            f"--set=password-file={folder}/password",
        ],
        cwd=folder,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )

    def pid():
        return json.loads(Path(folder, "cluster/nodes.json").read_text())[0]["pid"]

    def run(password, verb, *words):
        return tool(verb, "127.0.0.1:9000", *words, "--password-file", f"{folder}/{password}")[0] == 0

    try:
        assert until(lambda: run("old", "status"), 20)
        time.sleep(2)
        if not CONTROL:
            assert run("old", "user", "default", "--add-password-file", f"{folder}/new")
            Path(folder, "password").write_text("new-password\n")
            assert run("new", "reload") and run("new", "user", "default", "--reset")
        first = pid()
        os.kill(first, signal.SIGKILL)
        assert until(lambda: pid() not in (0, first), 10)
        time.sleep(4)
        frozen = pid()
        os.kill(frozen, signal.SIGSTOP)
        restarted = until(lambda: pid() != frozen, 20)
        if not restarted:
            os.kill(frozen, signal.SIGCONT)
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
    end(restarted, "the frozen node was " + ("restarted" if restarted else "still not restarted after 20 s"))
