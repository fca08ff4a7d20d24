"""A standby that quorate up runs is stopped with quorate down, and started again with quorate up.
Right: the command succeeds once the standby is back. The control restarts the source."""

import kit
from standby_kit import EAST, WEST, at, must, pair

with pair() as (east_root, east, west_root, west):
    home = (east_root if kit.CONTROL else west_root) / "cluster"
    must("down", "--dir", home)
    code, text = kit.tool("up", "--dir", home, "--detach", "--timeout", 10)
    must("standby", at(WEST), "--of", at(EAST))
kit.end(code == 0, f"quorate up exited with {code}: {text.splitlines()[0]}")
