"""Calls that block or fail, as containers and hardened machines make them, stop no serving thread."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import Error, wait_until

FIPS_ONLY = """openssl_conf = top
[top]
alg_section = rules
[rules]
default_properties = fips=yes
"""


def unread_pipe(folder):
    """Gives a wrapper that sends standard error to a pipe, and that pipe, which the test may read or not."""
    os.mkfifo(folder / "pipe")
    return ["sh", "-c", f'exec "$@" 2> {folder}/pipe', "sh"], os.open(
        folder / "pipe", os.O_RDWR | os.O_NONBLOCK
    )


def fill(pipe):
    with pytest.raises(BlockingIOError):
        while os.write(pipe, b"\n"):
            pass


def hang(path):
    """Whoever opens the path waits for a writer that never comes."""
    os.mkfifo(path.with_suffix(".pipe"))
    path.with_suffix(".pipe").rename(path)


def waits_for_a_writer(server):
    return any("partner" in path.read_text() for path in Path(f"/proc/{server.pid}/task").glob("*/wchan"))


def test_a_log_that_nobody_reads_costs_only_lines(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, start=False)
    node = cluster.nodes[0]
    node.wrapper, pipe = unread_pipe(folder)
    cluster.start()
    cluster.create(1, 0)
    fill(pipe)
    script = "for n = 1, 100 do redis.log(redis.LOG_WARNING, string.rep('x', 500)) end return 1"
    with node.connect(5) as client:
        assert all(client.call("EVAL", script, 0) == 1 for _ in range(150))

    seen = bytearray()

    def counted():
        try:
            while True:
                seen.extend(os.read(pipe, 1 << 20))
        except BlockingIOError:
            return b"lines, since the log was not being read" in seen

    wait_until(counted, "the log to count what it dropped")
    assert 1000 < seen.count(b"A script says") < 15000
    fill(pipe)
    assert node.terminate() == 0


def test_a_gateway_serves_while_nobody_reads_its_log(make_cluster, folder):
    cluster = make_cluster(shards=1)
    gateway = cluster.add_gateway(start=False)
    gateway.wrapper, pipe = unread_pipe(folder)
    fill(pipe)
    gateway.start()
    assert gateway.call("SET", "k", 1, timeout=5) == "OK"
    assert gateway.terminate() == 0


@pytest.mark.parametrize("command", [("ACL", "LOAD"), ("QUORATE", "RELOAD", "READ")], ids=" ".join)
def test_a_file_that_hangs_holds_up_only_the_command_that_reads_it(make_cluster, folder, command):
    users = folder / "users.acl"
    users.write_text("user default on nopass ~* &* +@all\n")
    node = make_cluster(shards=1, replicas=0, acl_file=users).primary()
    hang(users)
    with node.connect() as operator:
        operator.send(command)
        wait_until(lambda: waits_for_a_writer(node), "the node to open the file")
        assert node.call("SET", "k", 1, timeout=3) == "OK"
        with open(os.open(users, os.O_WRONLY | os.O_NONBLOCK), "w") as pipe:
            pipe.write("user default on nopass ~* &* +@all\n")
        assert not isinstance(operator.read(), Error)


def test_a_password_file_that_hangs_stops_no_gateway(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    password = folder / "password"
    password.write_text("any will do")
    gateway = cluster.add_gateway(password_file=password)
    assert gateway.call("SET", "k", 1) == "OK"
    hang(password)
    wait_until(
        lambda: gateway.call("INCR", "k", timeout=3) and waits_for_a_writer(gateway), "it to open the file"
    )
    assert gateway.call("SET", "k", 1, timeout=3) == "OK"


def test_a_node_that_may_start_no_more_threads_goes_on(make_cluster, folder):
    user = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"]
    cluster = make_cluster(shards=1, replicas=0, start=False)
    node = cluster.nodes[0]
    # It keeps root's access to files, but not root's freedom from limits.
    node.wrapper = [*user, "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    cluster.start()
    cluster.create(1, 0)
    subprocess.run([*user, "prlimit", "--pid", str(node.pid), "--nproc=1"], check=True)
    with node.connect() as client:
        assert set(client.pipeline([("SET", n, "x" * 1000) for n in range(40_000)])) == {"OK"}
        assert client.call("FLUSHALL") == "OK"
    cluster.run("set", cluster.address, "maxclients", 700)
    assert node.call("SET", "k", 1) == "OK"


def test_openssl_settings_that_forbid_what_a_node_needs_are_named(make_cluster, folder):
    (folder / "openssl.cnf").write_text(FIPS_ONLY)
    node = make_cluster(shards=1, replicas=0, start=False).nodes[0]
    node.env = {"OPENSSL_CONF": str(folder / "openssl.cnf")}
    node.start(wait=False)
    assert node.wait_down() == 1 and "Set OPENSSL_CONF" in node.log()
