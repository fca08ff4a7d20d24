"""Three small cases. New users must not be refused for good once 2,048 names have been used and deleted. `backup` given a gateway must work, or fail within 5 s.
`evictable-keys a:*, b:*` must not keep the comma. The control uses 20 names, a node's address and no comma."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, C, ask, cluster, end, gw, tool

with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    wrong = []
    ask(9000, "SET", "k", 1)
    began = time.time()
    try:
        tool("backup", f"127.0.0.1:{9000 if CONTROL else g.port}", root / "b", timeout=8)
    except subprocess.TimeoutExpired:
        wrong.append("backup was still spinning after 8 s")
    code = tool("set", "127.0.0.1:9000", "evictable-keys", "a:* b:*" if CONTROL else "a:*, b:*")[0]
    if code == 0 and "," in (value := C(9000)("CONFIG", "GET", "evictable-keys")[1]):
        wrong.append(f"evictable-keys is {value!r}")
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda i: tool("user", "127.0.0.1:9000", f"job{i}", "--delete"),
                range(20 if CONTROL else 2050),
            )
        )
    code, said = tool("user", "127.0.0.1:9000", "new", "on")
    if code:
        wrong.append(f"a new user gets {said[:160]!r}")
    end(not wrong, f"{len(wrong)} wrong: {wrong}")
