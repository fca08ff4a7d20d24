"""A real Valkey or Redis server to compare with: $QUORATE_REFERENCE, or else one found on PATH."""

import contextlib
import os
import shutil
import subprocess

from harness import Connection, wait_until


def reference_program():
    program = (
        os.environ.get("QUORATE_REFERENCE") or shutil.which("valkey-server") or shutil.which("redis-server")
    )
    assert program, "install valkey-server or redis-server, or name one in QUORATE_REFERENCE"
    return program


@contextlib.contextmanager
def reference_server(port, folder):
    """A one-node cluster that holds every slot."""
    options = {"port": port, "bind": "127.0.0.1", "dir": folder, "save": "", "cluster-enabled": "yes"}
    options |= {"cluster-config-file": f"nodes-{port}.conf", "enable-debug-command": "yes", "hz": 500}
    command = [
        reference_program(),
        *(word for name, value in options.items() for word in (f"--{name}", str(value))),
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            with wait_until(lambda: Connection("127.0.0.1", port), "the reference server") as connection:
                connection.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
                wait_until(lambda: "cluster_state:ok" in connection.call("CLUSTER", "INFO"), "its slots")
            yield port
        finally:
            process.kill()
