"""A user who was deleted must not run an operator's commands at a node that missed the change.

The node is down for the deletion, and starts while all the others are paused. With --control they run on.
"""

import signal
import time

from kit import CONTROL, C, Error, children, cluster, command_of, end, owner, signal_all, tool

with cluster() as (root, nodes):
    away = owner(nodes, "k")[1][0]
    others = [node for node in nodes if node is not away]
    seed = f"127.0.0.1:{others[0]['port']}"
    (root / "password").write_text("secret")
    done = tool("user", seed, "leaver", "--add-password-file", root / "password", "on", "+@all")
    assert done[0] == 0, done
    try:
        signal_all([away], signal.SIGSTOP)
        done = tool("user", seed, "leaver", "--delete")
        assert done[0] == 0, done
        time.sleep(1)
        signal_all([] if CONTROL else others, signal.SIGSTOP)
        # What was sent to it meanwhile is lost with its process.
        command = command_of(away)
        signal_all([away], signal.SIGKILL)
        with children() as spawn:
            time.sleep(0.5)
            spawn(command)
            time.sleep(3)
            link = C(away["port"])
            login = link("AUTH", "leaver", "secret")
            reply = login if isinstance(login, Error) else link("QUORATE", "STATUS")
    finally:
        signal_all(others, signal.SIGCONT)
    end(isinstance(reply, Error), f"AUTH gives {login}, and STATUS {reply[:40]}")
