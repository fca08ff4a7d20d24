"""A spare is cut off for 0.3 s, while `quorate user` removes a password and succeeds. The spare must then refuse that password.
The control leaves it in reach. It needs nft."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, end, tool, until


def firewall(*rules):
    """Replaces the rules of this script's own network. A packet is dropped as it arrives, so its sender is not told."""
    text = "flush ruleset\ntable inet t {\nchain i {\ntype filter hook input priority 0;\nmeta mark 9 drop\n}\nchain o {\ntype filter hook output priority 0;\n"
    text += "\n".join(rule.replace(" drop", " meta mark set 9") for rule in rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


def secret(root, word):
    """A file that holds this word."""
    Path(root, word).write_text(word + "\n")
    return str(Path(root, word))


@contextlib.contextmanager
def with_spares(shards, spares, *flags):
    """As `cluster`, with spare nodes."""
    with tempfile.TemporaryDirectory() as d:
        try:
            code, said = tool(
                "up",
                "--shards",
                shards,
                "--spares",
                spares,
                "--port",
                9000,
                "--dir",
                f"{d}/cluster",
                "--detach",
                *flags,
            )
            assert code == 0, said
            yield Path(d), json.load(open(f"{d}/cluster/nodes.json"))
        finally:
            tool("down", "--dir", f"{d}/cluster")


os.environ["QUORATE_PASSWORD"] = "admin-pw"
with with_spares(3, 1) as (root, nodes):
    ids = {
        n["id"]
        for n in json.loads(login(9000, "admin-pw")("QUORATE", "STATUS"))["nodes"]
        if n["role"] == "spare"
    }
    x = next(n for n in nodes if n["id"] in ids)
    seed = f"127.0.0.1:{next(n for n in nodes if n is not x)['port']}"
    worst = []
    for turn in range(3):
        old = f"old{turn}"
        assert tool("user", seed, "app", "on ~* &* +@all", "--add-password-file", secret(root, old))[0] == 0
        time.sleep(2)
        began = time.time()
        if not CONTROL:
            firewall(f"tcp dport {x['port']} reject with tcp reset", f"udp dport {x['port'] + 10000} drop")
        code, said = tool("user", seed, "app", "--remove-password-file", secret(root, old))
        time.sleep(0.25)
        firewall()
        away = time.time() - began
        c = login(x["port"], "app", old)
        began = time.time()
        got = [c.auth]
        with contextlib.suppress(OSError):
            if c.auth == "OK":
                got += [
                    c("ACL", "SETUSER", f"door{turn}", "on", ">x", "~*", "&*", "+@all"),
                    c("SUBSCRIBE", "trips"),
                ]
        until(lambda: login(x["port"], "app", old).auth != "OK", 10)
        lasted = time.time() - began
        time.sleep(2)
        print(
            f"away {away:.2f} s; user exits {code}; AUTH, SETUSER, SUBSCRIBE: {[str(r)[:30] for r in got]}, for {lasted:.2f} s; the user that it made logs in later:",
            login(x["port"], f"door{turn}", "x").auth[:9],
        )
        worst.append(code == 0 and len(got) > 1 and not isinstance(got[1], Error))
    end(not any(worst), f"the removed password ran commands in {sum(worst)} of 3 turns")
