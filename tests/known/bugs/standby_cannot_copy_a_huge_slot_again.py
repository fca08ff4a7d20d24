"""A former source is turned round while one slot of the new source holds over 1 GiB. It must catch up.

With --control the slot holds 200 MB. It needs about 6 GB of memory.
"""

import signal
import subprocess

from kit import CONTROL, C, cluster, end, signal_all, tool

OLD, NEW = "127.0.0.1:9000", "127.0.0.1:9100"
ONE_NODE = {"shards": 1, "replicas": 0, "settings": ["maxmemory=4gb"]}
with cluster(port=9000, **ONE_NODE) as (root, old), cluster(port=9100, **ONE_NODE):
    assert tool("standby", NEW, "--of", OLD)[0] == 0
    signal_all(old, signal.SIGSTOP)
    assert tool("promote", NEW, "--source-gone", "--yes")[0] == 0
    signal_all(old, signal.SIGCONT)
    client = C(9100)
    for number in range(200 if CONTROL else 1200):
        assert client("SETRANGE", f"{{one}}{number}", 999_999, "x") == 1_000_000
    try:
        code, text = tool("standby", OLD, "--of", NEW, "--set-aside", root / "aside", timeout=120)
    except subprocess.TimeoutExpired:
        code, text = 1, "no end in 120 s"
    end(code == 0, text.splitlines()[-1])
