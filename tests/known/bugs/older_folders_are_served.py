"""A cluster that is started on older copies of its folders must not serve their data as current.

With --control none is put back.
"""

import shutil

from kit import CONTROL, ask, cluster, end, start_again, tool, until

with cluster() as (root, nodes):
    home = root / "cluster"
    assert ask(9000, "SET", "fare", "old") == "OK"
    tool("down", "--dir", home)
    shutil.copytree(home, root / "older")
    assert start_again(root)
    assert until(lambda: ask(9000, "SET", "fare", "new") == "OK", 20)
    tool("down", "--dir", home)
    if not CONTROL:
        shutil.rmtree(home)
        shutil.copytree(root / "older", home)
    start_again(root)
    until(lambda: ask(9000, "GET", "fare") in ("old", "new"), 10)
    value = ask(9000, "GET", "fare")
    end(value != "old", f"GET gives {value}")
