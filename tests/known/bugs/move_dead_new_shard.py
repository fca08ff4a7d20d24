"""A new shard that dies before it has any slot is formed again from a spare, and the resharding ends with no operator.

Three shards with no replicas grow to four, with three spares. The new shard's node is killed while its first range is being
copied, so the source keeps that range and nothing is lost. The control kills nothing.
"""

import json
import tempfile
from pathlib import Path

from kit import CONTROL, C, children, cluster, command_of, end, owner, status, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

with cluster(replicas=0, settings=SETTINGS) as (root, nodes), children() as spawn:
    port = nodes[0]["port"]
    environment = dict(
        e.split("=", 1) for e in Path(f"/proc/{nodes[0]['pid']}/environ").read_text().split("\0") if e
    )
    spares = {
        f"127.0.0.1:{p}": spawn(
            [w if "," in w else w.replace(str(port), str(p)) for w in command_of(nodes[0])], env=environment
        )
        for p in (9010, 9011, 9012)
    }
    assert until(lambda: len(status(port)["nodes"]) == 6, 10)
    first = json.loads(C(port)("QUORATE", "RESHARD", '{"shards": 4}'))["moves"][0]["slots"][0][0]
    c = C(port)
    tag = next(t for i in range(9999) if first <= c("CLUSTER", "KEYSLOT", t := f"{{t{i}}}") < first + 500)
    source = C(owner(nodes, tag)[0]["port"])
    for batch in range(100):  # 100 MB, so that the copy takes a moment.
        assert set(source.pipeline([("SET", f"{tag}{batch}:{i}", "x" * 10000) for i in range(100)])) == {"OK"}
    c("QUORATE", "RESHARD", json.dumps({"shards": 4, "confirm": True}))

    def receiving():
        for address, process in spares.items():
            info = C(int(address.rsplit(":", 1)[1]))("INFO", "memory").split()
            if int(next(line for line in info if line.startswith("used_memory:"))[12:]) > 20e6:
                CONTROL or process.kill()
                return True

    assert until(receiving, 10)
    done = until(lambda: (s := status(port))["reshard"] is None and s["state"] == "ok", 40)
    shown = status(port)
end(
    done,
    f"reshard {shown['reshard']}, state {shown['state']!r}, {shown['slots_served']} slots served, "
    f"{sum(n['role'] == 'spare' for n in shown['nodes'])} spares: {[p['text'] for p in shown['problems'] if p['severity'] == 'critical']}",
)
