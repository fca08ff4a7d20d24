"""Each sync takes 0.3 s at one replica, which is dropped, catches up and stays on probation.
Right: `quorate wait` returns, or says as status does that the node must keep pace. In the control the disk is mended first."""

import threading

from kit import CONTROL, Fleet, end, reply, shards, tool, until
from storage_kit import start_with_slow_syncs

NODES = [9000, 9001, 9002]
with Fleet() as fleet:
    switches = start_with_slow_syncs(fleet, NODES, seconds=0.3)
    fleet.create([], "--replicas", 2, *(f"127.0.0.1:{p}" for p in NODES))
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0
    ((primary, slow, _),) = shards().values()

    def write():
        reply(primary, "SET", "key", "value")

    threading.Thread(target=until, args=(write, 300), daemon=True).start()
    switches[slow].touch()
    assert until(lambda: "keeps pace" in tool("status", f"127.0.0.1:{primary}")[1], 60)
    if CONTROL:
        switches[slow].unlink()
    code, text = tool("wait", f"127.0.0.1:{slow}", "--timeout", 8)
    end(code == 0 or "pace" in text, text.splitlines()[-1])
