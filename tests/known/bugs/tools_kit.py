"""What the reproductions of the operator's tools share."""

import binascii
import contextlib
import os
import subprocess

import kit


def slot(key):
    start = key.find("{")
    stop = key.find("}", start + 1)
    return (
        binascii.crc_hqx((key[start + 1 : stop] if 0 <= start < stop - 1 else key).encode("latin1"), 0)
        % 16384
    )


def primary(nodes, key):
    """A connection to the key's primary."""
    return kit.C(kit.owner(nodes, key)[0]["port"], 60)


def fill(connection, commands, batch=200):
    commands = iter(commands)
    while some := [c for _, c in zip(range(batch), commands)]:
        for reply in connection.pipeline(some):
            assert not isinstance(reply, kit.Error), reply


def must(*args, **how):
    status, text = kit.tool(*args, **how)
    assert status == 0, text
    return text


class Programs(contextlib.ExitStack):
    """Programs that run in the background until the block ends."""

    def __init__(self, root):
        super().__init__()
        self.root, self.count = root, 0

    def start(self, *argv, **how):
        self.count += 1
        log = self.root / f"program-{self.count}.log"
        how = {"stdin": subprocess.DEVNULL, "stdout": open(log, "a"), "stderr": open(log, "a"), **how}
        program = subprocess.Popen(list(map(str, argv)), **how)
        program.text = lambda: log.read_text(errors="replace")
        program.says = lambda words, seconds=30: kit.until(lambda: words in program.text(), seconds)
        self.callback(lambda: (program.kill(), program.wait()))
        return program

    def tool(self, *args, **how):
        return self.start(kit.QUORATE, *args, **how)

    def valkey(self, port, *more):
        home = self.root / f"valkey-{port}"
        home.mkdir(exist_ok=True)
        (home / "valkey.conf").touch()
        server = self.start(
            os.environ["VALKEY_BIN"] + "/valkey-server",
            home / "valkey.conf",
            "--port",
            port,
            "--bind",
            "127.0.0.1",
            "--save",
            "",
            "--repl-diskless-sync-delay",
            0,
            *more,
            cwd=home,
        )
        assert kit.until(lambda: kit.ask(port, "PING"), 10), server.text()
        return server


GROUP = 4242  # A tool that runs in this group can be cut off.


def cut_tool(ports="1-65535"):
    """Drops every packet of that group's connections to those ports, in both directions."""
    rules = (
        f"table ip cut {{\nchain out {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {ports} ct mark set 7\n}}\n"
        "chain in { type filter hook input priority 0; ct mark 7 drop\n}\n}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def heal():
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def upgrade(programs, node, binary=kit.QUORATE):
    """Stops the node with SIGTERM, starts it on that program, and waits as the manual says."""
    command, folder = kit.command_of(node), os.readlink(f"/proc/{node['pid']}/cwd")
    os.kill(node["pid"], 15)
    assert kit.until(lambda: not os.path.exists(f"/proc/{node['pid']}/cwd"), 60), "the node did not stop"
    node["pid"] = programs.start(binary, *command[1:], cwd=folder).pid
    must("wait", f"127.0.0.1:{node['port']}")
