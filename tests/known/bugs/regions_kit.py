"""What these reproductions of a standby's faults share."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import kit
from standby_kit import EAST, WEST, at, kill, must, nodes_in

NORTH = 9200


class Region:
    def __init__(self, root, port):
        self.root, self.port, self.at = root, port, at(port)

    @property
    def nodes(self):
        return nodes_in(self.root)

    def __call__(self, *words):
        return kit.ask(self.port, *words)


@contextlib.contextmanager
def region(port, shards=1, replicas=2, settings=(), memory="300mb"):
    """A cluster whose processes have their first port as their group, which `cut` needs."""
    with kit.cluster(
        shards=shards, port=port, replicas=replicas, settings=[f"maxmemory={memory}", *settings], group=port
    ) as (root, _):
        try:
            yield Region(root, port)
        finally:
            for node in nodes_in(root):
                with contextlib.suppress(OSError):
                    if str(root) in open(f"/proc/{node['pid']}/cmdline").read():
                        os.kill(node["pid"], signal.SIGKILL)


@contextlib.contextmanager
def pair(east_shards=1, west_shards=1, **how):
    with region(EAST, east_shards, **how) as east, region(WEST, west_shards, **how) as west:
        must("standby", west.at, "--of", east.at)
        yield east, west


def cut(one=EAST, other=WEST):
    """Drops all traffic between the two clusters' nodes. Clients and tools reach both."""
    rules = "".join(
        f"meta skgid {a} tcp dport {b}-{b + 89} ct mark set 1\n" for a, b in ((one, other), (other, one))
    )
    rules += "ct mark 1 drop\n"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip regions {{\nchain out {{ type filter hook output priority 0;\n{rules}}}\n}}",
    )


def heal():
    subprocess.run(["nft", "delete", "table", "ip", "regions"], check=True)


def tell(*args, timeout=150, **how):
    code, text = kit.tool(*args, timeout=timeout, stdin=subprocess.DEVNULL, **how)
    print(f"$ quorate {' '.join(map(str, args))}\n{text}\n[{code}]", flush=True)
    return code, text


def primary(place, key):
    return kit.C(kit.owner(place.nodes, key)[0]["port"])


def confirmed(place, *write, key=None):
    """Runs a write, and waits until the standby has it."""
    with contextlib.closing(primary(place, key or write[1])) as c:
        reply = c(*write)
        assert not isinstance(reply, kit.Error), reply
        assert c("WAITSTANDBY", 10000) == 1
        return reply


def served(reply):
    return not isinstance(reply, kit.Error)


def leave_one_copy(place, key):
    """Kills a rack, and then the key's last replica. The control kills only the rack. Returns the key's primary."""
    leader, replicas = kit.owner(place.nodes, key)
    kill([n for n in place.nodes if n["rack"] == replicas[0]["rack"]])
    time.sleep(12)
    if not kit.CONTROL:
        kill(replicas[1:])
    time.sleep(5)
    return leader


def recover_from(place, survivor, commands, spawn, meanwhile=lambda: None):
    """The other nodes of a one-shard cluster are destroyed. The dead `survivor` restarts, is recovered, and gets two new nodes."""
    others = [n for n in place.nodes if n["port"] != survivor["port"]]
    kill(others)
    for node in others:
        shutil.rmtree(node["dir"])
    spawn(commands[survivor["port"]], group=place.port)
    address = at(survivor["port"])
    time.sleep(3)
    assert kit.until(
        lambda: (
            tell("recover", address, "--gone", ",".join(n["rack"] for n in others), "--yes")[0] == 0
            or time.sleep(2)
        ),
        40,
    )
    meanwhile()
    for node in others:
        spawn(
            [
                kit.QUORATE,
                "node",
                "--dir",
                node["dir"] + "-new",
                "--host",
                "new-" + node["rack"],
                "--rack",
                "new-" + node["rack"],
                "--port",
                str(node["port"] + 10),
                "--maxmemory",
                "300mb",
                "--join",
                address,
            ],
            group=place.port,
        )
    time.sleep(2)
    for node in others:
        tell("forget", address, node["id"])
    return Region(place.root, survivor["port"])


def restore_beside_a_resharding(east, west):
    """Fills the source, and starts a restore there while the standby grows from one shard to two. Returns both tools' processes."""
    must("reshard", west.at, "--shards", 1, "--yes")  # This leaves three spares.
    c = primary(east, "k")
    for batch in range(40):
        c.pipeline([("SET", f"k{batch}-{i}", "x" * 500) for i in range(5000)])
    assert kit.until(lambda: c("WAITSTANDBY", 5000) == 1, 60)
    must("backup", east.at, east.root / "backup")
    reshard = subprocess.Popen(
        [kit.QUORATE, "reshard", west.at, "--shards", "2", "--yes"], stdout=subprocess.DEVNULL
    )
    assert kit.until(lambda: len({r[2][1] for r in west("CLUSTER", "SLOTS")}) == 2, 30)
    if kit.CONTROL:
        assert reshard.wait(60) == 0
    return reshard, subprocess.Popen(
        [kit.QUORATE, "restore", east.at, east.root / "backup", "--replace", "--yes"],
        stdout=subprocess.DEVNULL,
    )
