"""A client sends WATCH and GET, decides to change nothing, and goes on with plain commands. Another has had its first SUBSCRIBE refused. Their gateways are replaced.
Right outcome: neither is among those that the manual lets stay, so they move and the old gateways exit. In the control they send UNWATCH and UNSUBSCRIBE."""

from detour_kit import Gateways
from kit import CONTROL, C, Fleet, end, tool, until

with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9003))
    assert (
        tool("user", "127.0.0.1:9000", "trips", "--", "on", "nopass", "~*", "+@all", "resetchannels")[0] == 0
    )
    old = [gateways.start(port=port) for port in (8990, 8991)]
    watcher, refused = C(8990), C(8991)
    assert watcher("WATCH", "k") == "OK" and watcher("GET", "k") is None
    assert refused("AUTH", "trips", "x") == "OK" and refused("SUBSCRIBE", "news").startswith("NOPERM")
    if CONTROL:
        watcher("UNWATCH"), refused("UNSUBSCRIBE")
    for port in (8990, 8991):
        gateways.start("--take-over", port=port)
    until(
        lambda: watcher("INCR", "n") and refused("INCR", "n") and all(p.poll() is not None for p in old), 15
    )
    exited = [p.poll() is not None for p in old]
    end(
        all(exited),
        f"within 15 s, the old gateways of the watcher and of the refused subscriber have exited: {exited}",
    )
