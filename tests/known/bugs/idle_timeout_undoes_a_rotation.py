"""A password is rotated as the manual says. A busy client of a gateway that logged in with the old one must go on working.

The nodes have an idle-timeout, and the primary is then stopped with SIGTERM. --control has no idle-timeout.
"""

import os
import signal
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner, tool

with cluster(settings=[] if CONTROL else ["idle-timeout=5s"]) as (root, nodes), gw(nodes) as g:
    for name in "old", "new":
        (root / name).write_text(name)

    def user(*args):
        code, text = tool("user", "127.0.0.1:9000", "trips", *args)
        assert code == 0, text

    user("on ~* +@all", "--add-password-file", root / "old")
    primary, replicas = owner(nodes, "k")
    old, new = C(g.port, 40), C(g.port)
    assert old("AUTH", "trips", "old") == "OK" and old("INCR", "k") == 1
    user("--add-password-file", root / "new")
    assert new("AUTH", "trips", "new") == "OK" and new("INCR", "k") == 2
    time.sleep(0.5)
    user("--remove-password-file", root / "old")
    for turn in range(240):
        if turn == 180:
            os.kill(primary["pid"], signal.SIGTERM)
        assert isinstance(new("INCR", "k"), int)
        if isinstance(reply := old("INCR", "k"), Error):
            end(False, f"request {turn} of a client that was never idle got {reply!r}")
        time.sleep(0.05)
    end(True, "no error")
