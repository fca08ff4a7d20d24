"""Redis and Valkey servers for the tests of migration. QUORATE_PEERS lists their programs, as PATH lists folders."""

import contextlib
import os
import shutil

import pytest
from harness import Peer, form_cluster
from migrations import Following

PROGRAMS = os.environ.get("QUORATE_PEERS", "redis-server").split(":")


@pytest.fixture(params=PROGRAMS, ids=lambda program: program.partition("/")[0])
def make_peers(request, ports, folder):
    """make_peers(shards=0, replicas=0, **settings) gives running servers, the primaries first.

    With no shards, the one primary is in no cluster.
    """
    program = shutil.which(request.param)
    assert program, f"{request.param} is not installed"
    with contextlib.ExitStack() as cleanup:

        def make(shards=0, replicas=0, **settings):
            count = max(shards, 1) * (replicas + 1)
            first = ports.take(count)
            settings = {"cluster_enabled": "yes" if shards else "no", **settings}
            peers = [Peer(os.path.abspath(program), folder, first + n, **settings) for n in range(count)]
            for peer in peers:
                cleanup.callback(peer.kill)
                peer.start()
            if shards:
                form_cluster(peers, shards)
            else:
                for peer in peers[1:]:
                    peer.follow(peers[0])
            return peers

        yield make


@pytest.fixture
def follow(folder):
    with contextlib.ExitStack() as cleanup:

        def start(source, target, *options, env=None):
            return cleanup.enter_context(
                contextlib.closing(Following(source, target, folder, *options, env=env))
            )

        yield start
