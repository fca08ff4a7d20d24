"""A real Valkey or Redis server to compare with: $QUORATE_REFERENCE, or else one found on PATH."""

import contextlib
import os
import shutil
from pathlib import Path

from harness import Peer, form_cluster


def reference_program():
    program = (
        os.environ.get("QUORATE_REFERENCE") or shutil.which("valkey-server") or shutil.which("redis-server")
    )
    assert program, "install valkey-server or redis-server, or name one in QUORATE_REFERENCE"
    return program


@contextlib.contextmanager
def reference_server(port, folder):
    """A one-node cluster that holds every slot."""
    server = Peer(reference_program(), Path(folder), port, enable_debug_command="yes", hz=500)
    try:
        server.start()
        form_cluster([server], shards=1)
        yield port
    finally:
        server.kill()
