"""Runs quorate migrate for the tests."""

import re
import signal

import pytest
from datasets import LIBRARY, primaries
from harness import QUORATE, Peer, quorate, wait_until
from harness.process import Process

both_ways = pytest.mark.parametrize("inward", [True, False], ids=["in", "out"])


def migrate(source, target, *options, **keywords):
    return quorate("migrate", "--from", source[0].address, "--to", target[0].address, *options, **keywords)


class Following(Process):
    def __init__(self, source, target, folder, *options, env=None):
        super().__init__(folder / f"migrate-{len(list(folder.glob('migrate-*.log')))}.log")
        self.spawn(
            [
                QUORATE,
                "migrate",
                "--from",
                source[0].address,
                "--to",
                target[0].address,
                "--follow",
                *options,
            ],
            env,
        )

    def wait_for(self, pattern, since=0):
        def found():
            assert self.running, self.log()
            return re.search(pattern, self.log()[since:])

        return wait_until(found, pattern)

    def wait_ready(self):
        """Until it is ready, and current as of some moment after this call."""
        self.wait_for(r"(?s)Following.*Following[^\n]*lag \d{1,3} ms\n$", since=len(self.log()))

    def finish(self):
        self.signal(signal.SIGINT)
        assert self.wait_down() == 0 and "has every change" in self.log(), self.log()

    close = Process.kill


def peek(server, *command, token="onlooker"):
    """Asks a target that may be withheld. With a migration's own token, the command may write."""
    with server.connect() as connection:
        if not isinstance(server, Peer):
            assert connection.call("QUORATE", "HOLD", "JOIN", token) == "OK"
        return connection.call(*command)


def dumps(server):
    stats = server.info("commandstats")
    return sum(
        int(re.search(r"calls=(\d+)", stats.get(f"cmdstat_{name}", "calls=0"))[1])
        for name in ("dump", "rdbdump")
    )


def token_at(node):
    return node.call("QUORATE", "HOLD", "LIST")[1][0]


def ready(follow, source, target, *options):
    migration = follow(source, target, *options)
    migration.wait_for("Ready for the cut-over")
    return migration


def sides(inward, peers, cluster):
    return (peers, cluster.nodes) if inward else (cluster.nodes, peers)


def load_library(servers, number):
    for server in primaries(servers):
        assert server.call("FUNCTION", "LOAD", "REPLACE", LIBRARY % number) == "fares"


def deny_acls(peers):
    """As a hosted Redis does. A migration then cannot keep the other clients from writing."""
    for peer in peers:
        assert peer.call("ACL", "SETUSER", "default", "-acl") == "OK"
