"""With `evict-after 50ms`, `slow-margin 20ms` and `node-timeout 2s`, a primary's TCP is blocked, to one replica and 0.5 s later to every node. Its shard must take writes again within
20 s, or the settings must be refused. The control uses the defaults. It needs nft."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, children, cluster, command_of, end, events, owner, status, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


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


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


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


def thin_out(nodes, shard):
    """Kills one replica of every other shard, so that none has a copy to lend."""
    st = status(shard[0]["port"])
    by = {n["id"]: n for n in nodes}
    crash([by[s["in_sync"][-1]] for s in st["shards"] if by[s["primary"]] not in shard])
    time.sleep(3)


def hand_over(nodes, key, heir):
    assert until(lambda: C(heir["port"])("CLUSTER", "FAILOVER") and owner([heir, *nodes], key)[0] is heir, 15)


def regroup(node, spawn):
    """Restarts a node in group 4242, by which the firewall can tell its sockets."""
    argv = command_of(node)
    os.kill(node["pid"], signal.SIGTERM)
    time.sleep(2)
    node["pid"] = spawn(argv, group=4242).pid
    tool("wait", f"127.0.0.1:{node['port']}", timeout=30)


try:
    with (
        cluster(
            shards=5, settings=[] if CONTROL else ["evict-after=50ms", "slow-margin=20ms", "node-timeout=2s"]
        ) as (root, nodes),
        children() as spawn,
    ):
        p, (x, y) = owner(nodes, "k")
        regroup(p, spawn)
        hand_over(nodes, "k", p)
        time.sleep(2)
        thin_out(nodes, [p, x, y])
        time.sleep(2)
        stop = time.time() + 24
        p_bus, x_bus = p["port"] + 10000, x["port"] + 10000
        links = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
        x_ends = {entry.split()[3].rsplit(":", 1)[1] for entry in links if f"pid={x['pid']}," in entry} | {
            str(x_bus)
        }

        def load():
            while time.time() < stop:
                reply(p["port"], "SET", "k", 1)
                time.sleep(0.005)

        background(load)
        time.sleep(1)
        firewall(
            "tcp dport 19000-19999 tcp flags syn drop",
            *(f"tcp {way} {{{','.join(x_ends)}}} drop" for way in ("sport", "dport")),
        )
        time.sleep(0.5)
        firewall(
            "meta skgid 4242 tcp dport 19000-19999 ct mark set 1",
            "ct mark 1 drop",
            f"tcp sport {p_bus} drop",
            f"tcp dport {p_bus} drop",
        )
        began = time.time()
        seen = set()
        back = until(lambda: (r := reply(y["port"], "SET", "k", "v")) == "OK" or seen.add(r[:40]), 20)
        print(
            *(
                (round(e["time_us"] / 1e6 - began, 2), e["text"][:130])
                for kind in ("evict", "take-over")
                for e in events(y["port"], kind)
                if e["time_us"] / 1e6 > began - 1
            ),
            sep="\n",
        )
        end(back, f"writes again: {back}, after {time.time() - began:.1f} s of {seen}")
except subprocess.CalledProcessError as e:
    end("up" in e.cmd, "the settings were refused")
