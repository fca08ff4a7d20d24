"""The path between a gateway and one primary drops packets of over 1,000 bytes, as with a wrong MTU. All other paths are sound.
Right outcome: the gateway goes through another node, so a SET of 5 KB succeeds within 10 s, and another client's small SET does too.
With --replies the large packets are those of a reply. In the control the path drops every packet."""

import subprocess
import sys
import time

from detour_kit import Gateways, block, copies_of
from kit import CONTROL, C, Error, Fleet, end

with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9003))
    gateways.start()
    large, small, replies = C(8990), C(8990), "--replies" in sys.argv
    assert large("SET", "a", "x" * 5000) == small("SET", "b", 1) == "OK"
    primary = copies_of("a", C(9000))[0]
    block(primary, how="ct mark set 7")
    rule = f"ct mark 7 tcp {'sport' if replies else 'dport'} {primary} meta length > {0 if CONTROL else 1000} drop"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip mtu {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}",
        text=True,
        check=True,
    )
    began = time.time()
    large.send(("GET", "a") if replies else ("SET", "a", "y" * 5000))
    time.sleep(0.2)
    small.send(("SET", "b", 2))
    got = [
        c.read() if c.ready(max(0, began + 10 - time.time())) else Error("no reply") for c in (large, small)
    ]
    end(
        not any(isinstance(r, Error) for r in got),
        f"after {time.time() - began:.1f} s the large request had {got[0][:20]!r} and the small one {got[1][:20]!r}. Detours: {gateways.relays()}",
    )
