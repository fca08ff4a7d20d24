"""A sound Lua script kills the node that runs it, and through a gateway every copy of the shard in turn.

The script makes a read-only proxy table whose metatable has a field named `__frozen`, and walks it with `pairs`.
It is sent once, through a gateway, by the manual's application user. The control names the field `__sealed`.
Right: a reply (0, as in Redis, or an error), and every node still runs.
"""

import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end, gw, start_again

SCRIPT = """
local function freeze(source)
  return setmetatable({}, {%s = true, __index = function(_, name) return source[name] end,
                           __newindex = function() error('read-only') end})
end
local count = 0
for _ in pairs(freeze({base = 250})) do count = count + 1 end
return count
""" % ("__sealed" if CONTROL else "__frozen")


def runs(node):
    try:
        return open(f"/proc/{node['pid']}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "acl").write_text(
        "user trips on >trips-password ~trip:* &trips:* +@all -@dangerous +info\n"
        "user default on nopass ~* &* +@all\n"
    )
    with cluster(settings=[f"acl-file={folder}/acl"]) as (root, nodes), gw(nodes) as g:
        c = C(g.port, 60)
        assert c("AUTH", "trips", "trips-password") == "OK" and c("SET", "trip:1", "open") == "OK"
        print("EVAL:", c("EVAL", SCRIPT, 1, "trip:1"))
        time.sleep(1)
        dead = [n["port"] for n in nodes if not runs(n)]
        after = c("GET", "trip:1")
        if dead:
            start_again(root)  # So that they are stopped cleanly, and leave nothing in shared memory.
        end(
            not dead and after == "open",
            f"{len(dead)} of {len(nodes)} nodes died {dead}; GET afterwards: {after}",
        )
