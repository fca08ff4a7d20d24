"""With no fault at all, the last step of the manual's password rotation now and then closes the connections that used the old password.

Each round logs in at every node of 90, adds a new password, removes the old one with `quorate user`, and uses the connections again.
Rounds in which any node reported an event are not counted. The control changes a rule in place of removing the password.
Right: every connection goes on working.
"""

import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end, tool

with tempfile.TemporaryDirectory() as folder, cluster(shards=30) as (root, nodes):

    def password(number):
        Path(folder, str(number)).write_text(f"password-{number}\n")
        return f"{folder}/{number}"

    def user(*words):
        code, text = tool("user", "127.0.0.1:9000", "trips", *words)
        assert code == 0 and f"all {len(nodes)} nodes" in text, text

    time.sleep(12)
    user("on ~* +@all", "--add-password-file", password(0))

    def history():
        return tool("events", "--json", "127.0.0.1:9000")[1].count("\n")

    rounds, hits, deadline, seen = 0, [], time.time() + 60, history()
    while time.time() < deadline and rounds < 200 and len(hits) < 5:
        clients = {n["port"]: C(n["port"]) for n in nodes}
        assert all(c("AUTH", "trips", f"password-{rounds}") == "OK" for c in clients.values())
        user("--add-password-file", password(rounds + 1))
        user("+@all") if CONTROL else user("--remove-password-file", password(rounds))
        rounds += 1
        closed = []
        for port, c in clients.items():
            try:
                c("PING")
            except OSError:
                closed.append(port)
            c.close()
        if closed:
            before, seen = seen, history()
            hits += [closed] if before == seen else []
    end(
        not hits,
        f"{len(hits)} of {rounds} rotations closed the old password's connections, at the nodes {hits}",
    )
