"""The user of `backup --follow` may not run INFO, and its machine's clock is a minute slow. It gets SIGTERM while its stream stalls for 2 s.
Right: a restore has every acknowledged write, or the backup exits with 1. In the control its user may run INFO."""

import re
import subprocess

import kit
import tools_kit as tk
from field_kit import user


def stall(ports):
    rule = f"type filter hook input priority 0; tcp dport {{{','.join(ports)}}} drop"
    subprocess.run(["nft", f"table ip cut {{ chain in {{ {rule}; }}; }}"], check=True)


with kit.cluster(shards=1, replicas=0) as (root, nodes), tk.Programs(root) as programs:
    user(root, "saver", "on", "~*", "&*", "+@all", "+info" if kit.CONTROL else "-info")
    login = ("--user", "saver", "--password-file", root / "pw")
    slow = {**kit.shim(root, kit.AHEAD), "AHEAD": "-60000"}
    assert kit.ask(9000, "SET", "hold", "old") == "OK"
    follower = programs.tool("backup", "127.0.0.1:9000", root / "live", "--follow", *login, env=slow)
    assert follower.says("Saved through"), follower.text()
    stall(re.findall(r" addr=[\d.]+:(\d+) .*user=saver", kit.ask(9000, "CLIENT", "LIST")))
    assert kit.ask(9000, "SET", "hold", "new") == "OK"
    follower.terminate()
    kit.until(lambda: follower.poll() is not None, 2)
    tk.heal()
    code = follower.wait(30)
    tk.must("restore", "127.0.0.1:9000", root / "live", "--replace", "--yes")
    got = kit.ask(9000, "GET", "hold")
kit.end(code == 1 or got == "new", f"'new' was acknowledged; the backup exited with {code}, and has {got!r}")
