"""SCRIPT FLUSH is sent to a replica while all nodes but it and its primary stall for 1.5 s. --control pauses nothing."""

import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, signal_all

with cluster() as (root, nodes):
    p, (r, other) = owner(nodes, "k")
    time.sleep(3)
    sha = C(p["port"])("SCRIPT", "LOAD", "return 1")
    c = C(r["port"])
    if not CONTROL:
        signal_all([n for n in nodes if n not in (p, r)], signal.SIGSTOP)
    got = c("SCRIPT", "FLUSH")
    signal_all([n for n in nodes if n not in (p, r)], signal.SIGCONT)
    time.sleep(1)
    after = ask(p["port"], "EVALSHA", sha, 1, "k")
    end(
        not (isinstance(got, Error) and not got.startswith("INDOUBT") and after != 1),
        f"SCRIPT FLUSH: {got}; EVALSHA: {after}",
    )
