"""All of a source's nodes die, and one of them starts again with an empty folder, as after the loss of a local disk.
`quorate promote --source-gone` must make the standby serve. In the control that node stays dead."""

import shutil
import time

import kit
from regions_kit import confirmed, pair, tell
from standby_kit import kill

with pair() as (east, west), kit.children() as spawn:
    confirmed(east, "SET", "hold", "kept")
    node = east.nodes[1]
    command = kit.command_of(node)
    kill(east.nodes)
    if not kit.CONTROL:
        shutil.rmtree(command[command.index("--dir") + 1])
        spawn(command)
        assert kit.until(lambda: kit.ask(node["port"], "PING") == "PONG", 20)
    for _ in range(3):
        time.sleep(5)
        code, text = tell("promote", west.at, "--source-gone", "--yes")
        if code == 0:
            break
    reply = west("GET", "hold")
kit.end(reply == "kept", f"promote --source-gone exited with {code}, and the standby answers {reply!r}")
