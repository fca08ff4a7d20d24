"""A change of a user reaches one node only, which then dies: the script sends that node the request that an interrupted `quorate user` sends. The user is
deleted, and the command succeeds. When the node returns, the user must stay deleted. The control sends no such change. It needs nft."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, children, cluster, command_of, end, owner, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


def crash(nodes, power=False):
    """Kills these nodes at one moment. With `power`, their rings go too."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for n in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(n["pid"], number)
    time.sleep(0.2)
    for ring in Path(RINGS.name).glob("quorate-ring-*") if power else ():
        with contextlib.suppress(FileNotFoundError):
            if ring.open("rb").read(4096).split(b"\0")[0].decode() in [n["dir"] for n in nodes]:
                ring.unlink()


def firewall(*rules):
    """Replaces the rules of this script's own network."""
    text = (
        "flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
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


os.environ["QUORATE_PASSWORD"] = "admin-pw"
with cluster() as (root, nodes), children() as spawn:
    p, (x, y) = owner(nodes, "k", "admin-pw")
    seed = f"127.0.0.1:{p['port']}"
    argv = command_of(x)
    c = login(x["port"], "admin-pw")
    assert tool("user", seed, "leaver", "on ~* +@all", "--add-password-file", secret(root, "pw"))[0] == 0
    name, version, rules = c("ACL", "SHARED")[0]
    firewall(
        f"udp sport {x['port'] + 10000} drop", "tcp dport 19000-19999 drop", "tcp sport 19000-19999 drop"
    )
    if not CONTROL:
        c.send(["ACL", "SHARE", name, version + 1, "SET", *rules.split(), "-keys"])
    time.sleep(0.03)
    crash([x])
    firewall()
    time.sleep(2)
    code, said = tool("user", seed, "leaver", "--delete")
    gone = login(p["port"], "leaver", "pw").auth[:9]
    spawn(argv)

    def works():
        return sum(login(n["port"], "leaver", "pw").auth == "OK" for n in nodes)

    until(lambda: works() == 9, 12)
    end(
        code != 0 or not works(),
        f"the deletion exits {code}, and the login gets {gone}; once the node is back it works at {works()} of 9 nodes",
    )
