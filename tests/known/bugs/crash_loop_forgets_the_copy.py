"""A shard's three nodes crash. One restarts, and its take-over is accepted, but it is killed before it hears so. It is then restarted and killed 20 times, each time after
it has won its votes and while its claim is lost. At last all three run, with whole folders. The shard must come back with no operator.
The control restarts it three times. It needs nft, which drops bus messages by their type."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, Error, ask, children, cluster, command_of, end, owner, until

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


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def firewall(*rules):
    """Replaces the rules of this script's own network. A packet is dropped as it arrives, so its sender is not told."""
    text = "flush ruleset\ntable inet t {\nchain i {\ntype filter hook input priority 0;\nmeta mark 9 drop\n}\nchain o {\ntype filter hook output priority 0;\n"
    text += "\n".join(rule.replace(" drop", " meta mark set 9") for rule in rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


ACCEPT, ACCEPTED = 15, 16


def lose(kind, where):  # A datagram's type follows its header, whose length is in byte 33.
    firewall(
        *(
            f"udp {where} @th,{(8 + 33) * 8},8 {n} @th,{(8 + 34 + n) * 8},8 {kind} counter drop"
            for n in range(38, 56)
        )
    )


def lost():
    import re

    return any(
        int(n)
        for n in re.findall(
            r"packets (\d+)",
            subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout,
        )
    )


with cluster(shards=7) as (root, nodes), children() as spawn:
    p, (x, y) = owner(nodes, "k")
    argv = {n["port"]: command_of(n) for n in nodes}
    other = next(n["port"] for n in nodes if n not in (p, x, y))
    bus = x["port"] + 10000
    ask(other, "SET", "k", "v")
    crash([p, x, y])
    time.sleep(4)
    claims = 0
    for turn in range(4 if CONTROL else 21):
        lose(*((ACCEPT, f"sport {bus}") if turn else (ACCEPTED, f"dport {bus}")))
        run = spawn(argv[x["port"]])
        claims += until(lost, 4)
        run.kill()
        run.wait()
        time.sleep(0.1)
    firewall()
    for n in p, x, y:
        spawn(argv[n["port"]])
    back = until(lambda: reply(other, "GET", "k") == "v", 20)
    end(
        back,
        f"after {claims} claims that it never saw chosen, served within 20 s: {back}; GET gives {reply(other, 'GET', 'k')!r}",
    )
