"""What the tests of a pair's roles share."""

from harness import wait_until

FOREVER = 60_000
UNCHECKED = "TRYAGAIN This source has yet to hear"


def attach(standby, source, *more, **options):
    return standby.run("standby", standby.address, "--of", source.address, *more, **options)


def force(cluster):
    return cluster.run("promote", cluster.address, "--source-gone", "--yes")


def confirm(source, *command):
    with source.primary(source.shard_of(command[1])).connect(timeout=90) as connection:
        assert connection.call(*command) and connection.call("WAITSTANDBY", FOREVER) == 1


def stale(server, *command):
    with server.connect() as connection:
        assert connection.call("STALEREADS") == "OK"
        return connection.call(*command)


def await_problem(cluster, words):
    wait_until(lambda: words in cluster.run("status", cluster.address, check=False).stdout, words)
