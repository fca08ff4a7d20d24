"""Small applications on stock clients, and the faults that they are put through.

Each program in writers/ increments one key a hundred times a second, one request at a time, and prints
`ok VALUE` or `error WHY` for each. Its profile is `default`, or `tuned` as docs/clients.md advises.
"""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

WRITERS = Path(__file__).parent / "writers"
PROGRAMS = Path(__file__).parents[2] / "build-clients" / "bin"  # `make clients` installs them.
COMMANDS = {
    "redis-py": [PROGRAMS / "python", WRITERS / "writer.py"],
    **{name: ["node", WRITERS / "writer.js", name] for name in ("ioredis", "node-redis", "glide")},
    "phpredis": ["php", WRITERS / "writer.php"],
}
if "CLIENT_GO_WRITER" in os.environ:
    COMMANDS["go-redis"] = [os.environ["CLIENT_GO_WRITER"]]
# These are used only through a gateway. CLIENT_MORE_WRITERS may name others, as JSON: {"NAME": ["PROGRAM", ...]}.
GATEWAY_COMMANDS = {
    **COMMANDS,
    **{
        f"redis-py {name}": [PROGRAMS / "python", WRITERS / "plain.py", name] for name in ("plain", "asyncio")
    },
    "redis-rb": ["ruby", WRITERS / "writer.rb"],
    "predis": ["php", WRITERS / "predis.php"],
    **json.loads(os.environ.get("CLIENT_MORE_WRITERS", "{}")),
}
FAULTS = ("crash", "pause", "silent loss")
NETWORK = "/proc/thread-self/ns/net"
SHARED_NETWORK = os.readlink(NETWORK)


class Writer:
    def __init__(self, client, profile, key, ports):
        self.client, self.profile, self.key = client, profile, key
        self.acknowledged = []  # (time, value)
        self.errors = []
        command = [*GATEWAY_COMMANDS[client], profile, key, *map(str, ports)]
        self._process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def __repr__(self):
        return f"<{self.profile} {self.client}: {len(self.acknowledged)} writes, errors {self.errors[-2:]}>"

    def _read(self):
        for line in self._process.stdout:
            word, _, rest = line.strip().partition(" ")
            if not line.endswith("\n"):
                break  # It was killed in the middle of a line.
            if word == "ok":
                self.acknowledged.append((time.monotonic(), int(rest)))
            else:
                self.errors.append(rest)

    def close(self):
        self._process.kill()
        self._process.wait()
        self._reader.join()

    def wrote_since(self, moment):
        """Several writes, since the first may have been on its way already."""
        return len(self.acknowledged) >= 20 and self.acknowledged[-20][0] > moment

    def outage(self):
        """The longest time between two acknowledged writes."""
        times = [moment for moment, _ in self.acknowledged]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def repeats(self):
        """The least number of increments that took effect more than once."""
        return max(0, self.acknowledged[-1][1] - len(self.acknowledged) - len(self.errors))

    def lost_any(self):
        values = [value for _, value in self.acknowledged]
        return values != sorted(set(values))


@contextlib.contextmanager
def private_network():
    """This thread, and what it starts, get a loopback interface and a firewall of their own. Needs root."""
    new_network = 0x40000000
    libc = ctypes.CDLL(None, use_errno=True)
    with open(NETWORK) as outside:
        if libc.unshare(new_network) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(outside.fileno(), new_network) == 0


def inflict(fault, pid, port):
    """A silent loss, like a machine's, sends no reset and accepts no connection. Use it in private_network()."""
    if fault == "silent loss":
        assert os.readlink(NETWORK) != SHARED_NETWORK
        rules = "".join(f"th {end} {{ {port}, {port + 10000} }} drop;" for end in ("sport", "dport"))
        table = f"table inet loss {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run(["nft", table], check=True)
    os.kill(pid, signal.SIGKILL if fault == "crash" else signal.SIGSTOP)
