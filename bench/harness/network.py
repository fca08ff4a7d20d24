"""A network namespace of a test's own, in which it may drop packets. It needs root."""

import contextlib
import ctypes
import os
import re
import subprocess
from collections.abc import Callable, Iterator, Sequence
from itertools import product

from .process import Server

CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def private_network() -> Iterator[None]:
    """Sockets and processes that this thread makes meanwhile see only a loopback device of their own."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as home:
        assert libc.unshare(CLONE_NEWNET) == 0, f"no network namespace: {os.strerror(ctypes.get_errno())}"
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(home.fileno(), CLONE_NEWNET) == 0


def add_rules(hook: str, *rules: str) -> None:
    """Adds nftables rules for the packets that arrive ("input") or leave ("output")."""
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    lines = "".join(f"{rule};" for rule in rules)
    table = f"table ip test {{ chain {hook} {{ type filter hook {hook} priority 0; {lines} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def drop_packets(*matches: str) -> None:
    """Drops the arriving packets that fit any of these nftables expressions."""
    add_rules("input", *(f"{match} drop" for match in matches))


def count_packets(match: str) -> Callable[[], int]:
    """Counts the leaving packets that fit this nftables expression. A network can have one such count."""
    add_rules("output", f"{match} counter")

    def count() -> int:
        rules = subprocess.check_output(["nft", "list", "chain", "ip", "test", "output"], text=True)
        return int(rules.split("counter packets ")[1].split()[0])

    return count


def in_group(number: int) -> list[str]:
    """A wrapper for a process, whose packets then fit `meta skgid` with this number."""
    return ["setpriv", "--clear-groups", "--regid", str(number)]


def cut(some: Sequence[Server], others: Sequence[Server]) -> None:
    """Each node's group must be its port."""
    for a, b in [*product(some, others), *product(others, some)]:
        add_rules("output", f"meta skgid {a.port} th dport {{{b.port}, {b.port + 10000}}} drop")


def ports_of(dialler: Server, node: Server) -> list[str]:
    """The dialler's own, of its connections to the node's client port."""
    sockets = subprocess.check_output(["ss", "-Htnp", "dport", f"= :{node.port}"], text=True)
    return re.findall(rf":(\d+) +\S+ +users:.*pid={dialler.pid},", sockets)
