"""A standby is forced while its source is frozen. The source wakes, cut off from the new one, and `quorate promote` is run again. The cut heals.
If the command calls the old source a standby, that must follow. The control has no forced promotion and no cut."""

import signal

import kit
from regions_kit import confirmed, cut, heal, pair, served, tell
from standby_kit import must, stale

with pair() as (east, west):
    confirmed(east, "SET", "hold", "old")
    if not kit.CONTROL:
        cut()
        kit.signal_all(east.nodes, signal.SIGSTOP)
        must("promote", west.at, "--source-gone", "--yes")
        kit.signal_all(east.nodes, signal.SIGCONT)
    assert kit.until(lambda: served(east("SET", "late", 1)), 20)
    code, text = tell("promote", west.at)
    if not kit.CONTROL:
        heal()
    assert west("SET", "hold", "new") == "OK"
    follows = kit.until(lambda: stale(east.port, "GET", "hold") == "new", 20)
    role = kit.tool("status", east.at)[1].splitlines()[-1]
kit.end(
    follows or "its standby" not in text,
    f"promote said {text!r}; 20 s after the cut healed the old source {'follows' if follows else 'does not follow'}. {role}",
)
