"""Writes of the log that the real kernel cuts short or refuses, on the path that is used by default."""

import resource
import select
from pathlib import Path

import pytest
from harness import wait_until

PAGE = 4096


@pytest.mark.parametrize("lifted", [False, True])
@pytest.mark.parametrize("io", ["auto", "epoll"])
def test_a_write_that_is_cut_short_is_not_acknowledged_and_spoils_nothing(make_cluster, io, lifted):
    cluster = make_cluster(shards=1, replicas=0, io=io)
    node, value = cluster.nodes[0], "v" * (3 * PAGE)
    acknowledged = [f"key{n}" for n in range(30)]
    assert all(node.call("SET", name, value) == "OK" for name in acknowledged)

    # A limit on the size of files ends the next block in its middle, even where its space is prepared.
    (segment,) = node.dir.glob("log-*")
    end = len(segment.read_bytes().rstrip(b"\0"))
    usual = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (end - end % PAGE + 2 * PAGE, usual[1]))
    with node.connect() as client:
        client.send(("SET", "cut", value))
        wait_until(lambda: "File too large" in node.log(), "the cause in the log")
        assert len(segment.read_bytes().rstrip(b"\0")) > end
        assert node.call("PING") == "PONG" and not select.select([client.socket], [], [], 0)[0]
        if lifted:
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, usual)
            assert client.read() == cluster.call("SET", "later", value) == "OK"
            acknowledged += ["cut", "later"]
    node.kill()
    node.start()
    assert all(cluster.call("GET", name) == value for name in acknowledged)


def test_the_data_thread_starts_no_write_itself(make_cluster):
    """Even one that does not wait for the disk can wait for ext4's journal."""
    node = make_cluster(shards=1, replicas=0).nodes[0]

    def written():
        lines = Path(f"/proc/{node.pid}/task/{node.pid}/io").read_text().splitlines()
        return int(dict(line.split(": ") for line in lines)["write_bytes"])

    before = written()
    with node.connect() as client:
        assert all(client.call("SET", "key", n) == "OK" for n in range(200))
    assert written() - before < 50 * PAGE
