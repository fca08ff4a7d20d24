"""Each side of a pair is promoted with --source-gone while the other is stopped. The second tool's clock is two minutes slow.
Right: FENCE gives a higher epoch at the side that was promoted last. In the control that clock is right."""

import kit
from standby_kit import EAST, WEST, at, kill, pair, start_again


def force(port, **how):
    code, text = kit.tool("promote", at(port), "--source-gone", "--yes", **how)
    assert code == 0, text
    assert kit.until(lambda: kit.ask(port, "SET", "lock", port) == "OK", 30)
    return int(kit.ask(port, "FENCE", "lock")[1])


with pair(replicas=0) as (east_root, east, _, west):
    assert kit.C(EAST, 60).pipeline([("SET", "lock", 0), ("WAITSTANDBY", 30000)]) == ["OK", 1]
    kill(east)
    first = force(WEST)
    kill(west)
    start_again(east_root)
    last = force(EAST, env={**kit.shim(east_root, kit.AHEAD), "AHEAD": "0" if kit.CONTROL else "-120000"})
kit.end(last > first, f"FENCE gave {first} at the side forced first, and {last} at the side forced last")
