"""Through a gateway, a user who may run XREAD but not XREVRANGE silently misses an entry that is added during a failover.

The reader waits in `XREAD BLOCK 0 STREAMS trips $`. The stream's primary is killed, and a producer adds entry A at its successor, and B
a second later. The gateway is held still for those few milliseconds, so that the producer always comes first.
The control's reader may also run XREVRANGE. Each round uses another shard.
Right: the reader gets A, or an error.
"""

import json
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, signal_all, start_again, tool, until

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "acl").write_text(
        f"user reader on >reader-password %R~* +xread {'+xrevrange' if CONTROL else ''}\n"
        "user default on nopass ~* &* +@all\n"
    )
    with cluster(settings=[f"acl-file={folder}/acl"]) as (root, nodes), gw(nodes) as g:
        streams = {owner(nodes, f"trips:{n}")[0]["port"]: f"trips:{n}" for n in range(30)}.values()
        producer, missed = C(g.port), []
        for stream in streams:
            nodes = json.loads((root / "cluster/nodes.json").read_text())
            primary = owner(nodes, stream)[0]
            assert not isinstance(producer("XADD", stream, "*", "event", "before"), Error)
            reader = C(g.port)
            assert reader("AUTH", "reader", "reader-password") == "OK"
            reader.send(("XREAD", "BLOCK", 0, "STREAMS", stream, "$"))
            time.sleep(0.5)
            replica = owner(nodes, stream)[1][0]
            g.send_signal(signal.SIGSTOP)
            signal_all([primary], signal.SIGKILL)
            assert until(
                lambda: not isinstance(ask(replica["port"], "XADD", stream, "*", "event", "A"), Error), 10
            )
            g.send_signal(signal.SIGCONT)
            time.sleep(1)
            producer("XADD", stream, "*", "event", "B")
            reply = reader.read()
            got = reply if isinstance(reply, Error) else [fields[1] for _, fields in reply[0][1]]
            print(stream, "the reader got", got)
            if not isinstance(reply, Error) and "A" not in got:
                missed.append(stream)
            assert start_again(root) and tool("wait", f"127.0.0.1:{primary['port']}")[0] == 0
        end(
            not missed,
            f"{len(missed)} of {len(streams)} readers skipped an acknowledged entry, with no error",
        )
