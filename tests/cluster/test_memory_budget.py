"""One budget covers what clients hold in the kernel too, at a node and at a gateway."""

import contextlib
import os
import re
import select
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from harness.certificates import make_certificates

TOTAL = 256 << 20


@pytest.mark.parametrize("through", ["node", "gateway"])
def test_clients_whose_sockets_fill_the_memory_are_closed(make_cluster, in_container, through):
    """Each client's replies fit its socket, so the server's own buffers stay empty."""
    cluster = make_cluster(shards=1, replicas=0, start=False, client_memory="4gb")
    (node,) = cluster.nodes
    if through == "node":
        node.wrapper = in_container(TOTAL)
    cluster.start()
    cluster.create(1, 0)
    server = node if through == "node" else cluster.add_gateway(memory=TOTAL >> 20)
    assert cluster.call("SET", "key", "x" * 100_000) == "OK"

    def closed():
        if through == "node":
            return int(node.info()["evicted_clients"])
        return server.metric("clients_closed_for_memory_total")

    with contextlib.ExitStack() as stack:
        bystander = stack.enter_context(server.connect())
        for _ in range(400):
            stack.enter_context(server.connect()).send(*[("GET", "key")] * 10)
        wait_until(closed, "a client to be closed", 120)
        assert bystander.call("PING") == "PONG"
    wait_until(lambda: server.call("SET", "more", 1) == "OK", "a write")
    if through == "node":
        info = node.info()
        assert int(info["budget_total"]) == TOTAL and int(info["budget_data"]) >= 100_000
    else:
        assert server.metric("memory_budget_bytes") == TOTAL


def with_tls(make_cluster, folder, through, **settings):
    files, authority = make_certificates(folder), folder / "root.pem"
    env = {"QUORATE_TLS_CA_FILE": str(authority)}
    cluster = make_cluster(1, 0, start=False, env=env, tls="all", tls_ca_file=authority, **files, **settings)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(1, 0)
    server = cluster.primary()
    if through == "gateway":
        listening = {"listen_cert_file": files["tls_cert_file"], "listen_key_file": files["tls_key_file"]}
        server = cluster.add_gateway(start=False, tls_ca_file=authority, **listening)
        server.tls = cluster.tls
        server.start()
    return server


def test_idle_tls_clients_count_towards_client_memory(make_cluster, folder):
    node = with_tls(make_cluster, folder, "node", client_memory="4mb")
    with contextlib.ExitStack() as stack:
        bystander = stack.enter_context(node.connect())
        clients = [stack.enter_context(node.connect()) for _ in range(90)]
        replies = [stack.enter_context(node.connect()).call("EXISTS", "key") for _ in range(40)]
        admitted = len(clients) + replies.count(0)
        assert 90 < admitted and admitted * 20_000 < 2 << 20
        assert replies[-1] == "ERR max number of clients reached"
        # These would fit the whole setting, but not the half that the sessions leave.
        for client in clients[:10]:
            with contextlib.suppress(OSError):
                client.socket.sendall(b"*1\r\n$300000\r\n" + b"x" * 240_000)
        wait_until(lambda: "evicted_clients:0" not in bystander.call("INFO"), "a client to be closed")


def test_a_gateway_tries_no_more_clients_than_its_memory_holds(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(memory=128, maxclients=2)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect()) for _ in range(300)]
        clients[-1].call("PING")  # Whatever the answer, all have been accepted by then.
        assert select.select([clients[50].socket], [], [], 0)[0]
        assert clients[50].socket.recv(1) == b""


@pytest.mark.parametrize("through", ["node", "gateway"])
@pytest.mark.parametrize(
    "beginning", [b"\x17\x03", b"\x17\x03\x03\x40\x00" + b"x" * 16_379], ids=["header", "body"]
)
def test_unfinished_tls_records_count_for_their_clients(make_cluster, folder, through, beginning):
    server = with_tls(make_cluster, folder, through)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(server.connect()) for _ in range(100)]
        assert all(client.call("PING") == "PONG" for client in clients)
        wait_until(lambda: part(server, "clients") < 100 * 8000, "idle clients to count for little")
        assert part(server, "connections") >= 100 * 40_000
        for client in clients:
            socket.socket.sendall(client.socket, beginning)  # This bypasses the encryption.
        wait_until(lambda: part(server, "clients") >= 100 * 20_000, "the records to count", 20)


def receive_queues(server):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[4].split(":")[1], 16) for row in rows if row[1].endswith(f":{server.port:04X}")]


def part(server, name):
    if hasattr(server, "rack"):
        return int(server.info()[f"budget_{name}"])
    return server.metric(f'memory_part_bytes{{part="{name}"}}')


@pytest.mark.parametrize("through", ["node", "gateway"])
def test_the_kernel_takes_little_of_a_burst_before_the_server_runs(make_cluster, through):
    cluster = make_cluster(shards=1, replicas=0)
    server = cluster.primary() if through == "node" else cluster.add_gateway()
    request = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n" + b"x" * 200_000 + b"\r\n"
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(server.connect()) for _ in range(50)]
        assert all(client.call("PING") == "PONG" for client in clients)
        server.pause()
        sent = [client.socket.send(request) for client in clients]
        queued = receive_queues(server)
        server.resume()
        assert 0 < max(queued) < 40_000
        for client, count in zip(clients, sent, strict=True):
            client.socket.sendall(request[count:])
            assert client.read() == "OK"


@pytest.mark.parametrize(("through", "limit"), [("node", "auto"), ("node", "100%"), ("gateway", "auto")])
def test_a_receive_buffer_grows_for_large_requests_and_counts_until_its_close(make_cluster, through, limit):
    cluster = make_cluster(shards=1, replicas=0, maxmemory=limit)
    server = cluster.primary() if through == "node" else cluster.add_gateway()
    before = part(server, "receive_buffers")
    with server.connect() as client:
        assert client.pipeline([("GET", "key")] * 10) == [None] * 10
        assert part(server, "receive_buffers") == before
        assert client.call("EXISTS", "x" * 1_000_000) == 0
        paid = part(server, "receive_buffers") - before
    assert paid > 20_000
    wait_until(lambda: part(server, "receive_buffers") == before, "its return")


@pytest.mark.slow  # Under a sanitizer, most of a process's memory is the sanitizer's.
@pytest.mark.parametrize("through", ["node", "gateway"])
def test_a_burst_on_thousands_of_busy_connections_stays_within_the_memory(
    make_cluster, in_container, through
):
    cluster = make_cluster(shards=1, replicas=0, start=False)
    (node,) = cluster.nodes
    if through == "node":
        node.wrapper = in_container(TOTAL)
    cluster.start()
    cluster.create(1, 0)
    server = node if through == "node" else cluster.add_gateway(memory=TOTAL >> 20)
    if through == "node":
        assert any(node.call("SET", number, "v" * 1_000_000) != "OK" for number in range(TOTAL >> 20))
    request = b"*2\r\n$6\r\nEXISTS\r\n$100000\r\n" + b"x" * 100_000 + b"\r\n"
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(server.connect()) for _ in range(3000)]
        assert all(client.call("EXISTS", "x" * 100_000) == 0 for client in clients)
        server.pause()
        sent = [client.socket.send(request[:-1]) for client in clients]
        held = peak_memory(server) + sum(receive_queues(server))
        server.resume()
        assert min(sent) > 0 and held < TOTAL
    wait_until(lambda: server.call("PING") == "PONG", "an answer")


def is_too_small(cluster):
    return any(problem["kind"] == "too-small" for problem in cluster.status()["problems"])


def peak_memory(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    peak, files = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) << 10 for name in ("VmHWM", "RssFile"))
    return peak - files


@pytest.mark.slow  # Under a sanitizer, most of a process's memory is the sanitizer's.
@pytest.mark.parametrize("source", ["its disk", "a full copy", "the stream"])
def test_a_copy_takes_no_more_data_than_its_memory_holds(make_cluster, in_container, source):
    small = 128 << 20
    cluster = make_cluster(shards=1, replicas=2)
    replica = cluster.replicas()[0]
    for number in range(150):
        if number == (90 if source == "the stream" else 149):
            cluster.wait_healthy()
            cluster.stop([replica])
        assert cluster.call("SET", number, "v" * 1_000_000) == "OK"
    if source == "a full copy":
        replica.wipe()
    replica.wrapper = in_container(small)
    replica.start()
    wait_until(lambda: is_too_small(cluster), "its report")
    assert int(replica.info()["budget_data"]) < small
    assert peak_memory(replica) < small
    assert cluster.call("SET", "more", 1) == "OK"

    spare = cluster.add_node(rack=replica.rack)
    wait_until(lambda: spare in cluster.copies(), "a spare to take its place", 120)
    cluster.stop([replica])


def leave_behind(cluster, writes):
    """Returns a stopped replica that holds 30 MB, and lacks these writes."""
    replica = cluster.replicas()[0]
    for number in range(30):
        assert cluster.call("SET", number, "v" * 1_000_000) == "OK"
    cluster.wait_healthy()
    cluster.stop([replica])
    for key, size in writes:
        assert cluster.call("SET", key, "w" * size) == "OK"
    return replica


@pytest.mark.slow
def test_a_copy_that_catches_up_takes_in_no_value_that_it_could_not_apply(make_cluster, in_container):
    cluster = make_cluster(shards=1, replicas=2)
    replica = leave_behind(cluster, [("large", 50_000_000)])
    replica.wrapper = in_container(128 << 20)
    replica.start()
    wait_until(lambda: is_too_small(cluster) or replica in cluster.copies(), "its report")
    assert peak_memory(replica) < 128 << 20
    assert is_too_small(cluster)


@pytest.mark.slow
def test_a_copy_with_a_slow_log_catches_up_within_its_memory(make_cluster, in_container, folder):
    """Its data fits all along, but the stream that waits for its disk would not."""
    library, source = folder / "slow_sync.so", Path(__file__).parents[2] / "bench" / "slow_sync.cpp"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster = make_cluster(shards=1, replicas=2)
    replica = leave_behind(cluster, [(number % 30, 1_000_000) for number in range(120)])
    replica.wrapper = in_container(128 << 20)
    replica.env = {"LD_PRELOAD": str(library), "SLOW_SYNC_US": "100000"}
    replica.start()
    wait_until(lambda: replica in cluster.copies(), "it to rejoin")
    assert peak_memory(replica) < 128 << 20


@pytest.mark.slow
@pytest.mark.parametrize("alone", [False, True])
def test_a_copy_that_could_not_load_rejoins_once_the_data_fits(make_cluster, in_container, alone):
    cluster = make_cluster(shards=1, replicas=2)
    replica, other = cluster.replicas()
    for number in range(150):
        assert cluster.call("SET", number, "v" * 1_000_000) == "OK"
    cluster.wait_healthy()
    cluster.stop([replica])
    replica.wrapper = in_container(128 << 20)
    replica.start()
    wait_until(lambda: is_too_small(cluster), "its report")
    if alone:
        replica.pause()
    for number in range(10, 150):
        assert cluster.call("DEL", number) == 1
    if alone:
        other.kill()
        replica.resume()
    wait_until(lambda: replica in cluster.copies() and not is_too_small(cluster), "it to rejoin")
    assert int(replica.info()["budget_data"]) > 10_000_000


@pytest.mark.slow
def test_a_killed_copy_that_could_not_load_rejoins_soon_after_a_flush(make_cluster, in_container):
    cluster = make_cluster(shards=1, replicas=2)
    primary, replica, _ = cluster.copies()
    with primary.connect() as client:
        assert all(client.call("SET", number, "v" * 100_000) == "OK" for number in range(2000))
    cluster.wait_healthy()
    replica.kill()
    wait_until(lambda: replica not in cluster.copies(), "it to be dropped", 30)
    replica.wrapper = in_container(128 << 20)
    replica.start()
    wait_until(lambda: is_too_small(cluster), "its report", 30)
    assert primary.call("FLUSHALL") == "OK"
    wait_until(lambda: replica.id in primary.admin("STATUS")["shards"][0]["in_sync"], "it to rejoin", 10)


@pytest.mark.slow
@pytest.mark.parametrize("maxmemory, later", [("95%", "95%"), ("100%", "100%"), ("80%", "190mb")])
def test_a_full_node_loads_again_in_the_same_container(make_cluster, in_container, maxmemory, later):
    cluster = make_cluster(shards=1, replicas=0, start=False, maxmemory=maxmemory)
    (node,) = cluster.nodes
    node.wrapper = in_container(TOTAL)
    cluster.start()
    cluster.create(1, 0)
    with node.connect() as client:
        for batch in range(10_000):
            words = [word for n in range(2000) for word in (f"{{{batch}}}{n}", os.urandom(50).hex())]
            if client.call("MSET", *words) != "OK":
                break
            written = words
    assert batch > 500
    node.kill()
    node.settings["maxmemory"] = later
    node.start()
    assert cluster.call("GET", written[0]) == written[1]
