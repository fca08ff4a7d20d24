"""One rack is drained, which leaves one node more than the shards need. A further node is drained, and the primary of the one shard that could lend a copy freezes at that moment.
A drain that ends with a refusal must leave the node in service, or say that the drain goes on. The control freezes nothing."""

import signal

from core_kit import copies, port_of, timed
from kit import CONTROL, Fleet, end, until
from votes_kit import at, status

with Fleet() as fleet:
    fleet.create(range(9000, 9010), "--replicas", 2, "--shards", 3)
    assert timed(30, "drain", at(9000), "--rack", "b")[0] == 0
    assert until(lambda: sum(map(len, copies(9000).values())) == 7, 20)
    full = next(ports for ports in copies(9000).values() if len(ports) == 3)
    asked, node = next(ports for ports in copies(9000).values() if len(ports) == 2)
    if not CONTROL:
        fleet.signal([full[0]], signal.SIGSTOP)
    code, said = timed(40, "drain", at(asked), "--node", at(node), "--timeout", 30)
    fleet.signal([full[0]], signal.SIGCONT)
    left = until(lambda: not any(node in ports for ports in copies(asked).values()), 15)
    draining = next(n["draining"] for n in status(asked)["nodes"] if port_of(n) == node)
end(
    code == 0 or not draining or "--undo" in said or "goes on" in said,
    f"drain exited with {code} and said {said.splitlines()[-1]!r}; the node is draining: {draining}; it has left its shard: {left}",
)
