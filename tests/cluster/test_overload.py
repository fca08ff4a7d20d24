"""A flooded shard sheds the requests of clients that give up and try again, and keeps every promise as it does."""

import collections
import itertools
import queue
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Error, wait_until

SHED = "TRYAGAIN The shard is overloaded"
SLOW_PUSH = "local stop = os.clock() + 0.004 while os.clock() < stop do end return redis.call('rpush', KEYS[1], ARGV[1])"
USERS = ("flood", "fares")
TIMEOUT = 1


def slow_push(key, value):
    return ("EVAL", SLOW_PUSH, 1, key, value)


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(shards=1)
    for node, user in itertools.product(cluster.nodes, USERS):
        assert node.call("ACL", "SETUSER", user, "on", ">secret", "~*", "&*", "+@all") == "OK"
    return cluster


@pytest.fixture(params=["node", "gateway"])
def server(request, cluster):
    return cluster.add_gateway() if request.param == "gateway" else cluster.primary()


def log_in(server, user):
    connection = server.connect(90)
    assert connection.call("AUTH", user, "secret") == "OK"
    return connection


class Flood:
    """Each connection sends batch(key, number) at a steady pace, which is `load` times what the shard can run.
    It sends a batch again if that has no reply within TIMEOUT. With no retries it is a loader."""

    def __init__(self, server, batch=lambda key, n: [slow_push(key, n)], connections=8, load=2.0, retries=2):
        self.batch, self.period, self.retries = batch, connections * 0.004 / load, retries
        self.connections = {f"list{n}": log_in(server, "flood") for n in range(connections)}
        self.sent = {key: [] for key in self.connections}  # The numbers of the batches.
        self.most_tries = 0
        self.replies = {key: [] for key in self.connections}  # A list for each batch.
        self.over = threading.Event()
        self.pool = ThreadPoolExecutor(2 * connections)

    def __enter__(self):
        sizes = {key: queue.SimpleQueue() for key in self.connections}
        self.tasks = [
            self.pool.submit(task, key, sizes[key]) for key in sizes for task in (self.send, self.read)
        ]
        return self

    def __exit__(self, *_):
        self.over.set()
        self.pool.shutdown()
        for connection in self.connections.values():
            connection.close()
        for task in self.tasks:
            task.result()

    def send(self, key, sizes):
        sent = self.sent[key]
        timeouts = collections.deque()

        def attempt(number, tries):
            batch = self.batch(key, number)
            self.connections[key].send(*batch)
            timeouts.append((time.monotonic() + TIMEOUT, len(sent), tries))
            sent.append(number)
            sizes.put(len(batch))
            self.most_tries = max(self.most_tries, tries)

        try:
            for number in itertools.takewhile(lambda _: not self.over.wait(self.period), itertools.count()):
                attempt(number, 1)
                while timeouts and timeouts[0][0] < time.monotonic():
                    _, place, tries = timeouts.popleft()
                    if place >= len(self.replies[key]) and tries <= self.retries:
                        attempt(sent[place], tries + 1)
        finally:
            sizes.put(0)

    def read(self, key, sizes):
        while size := sizes.get():
            self.replies[key].append([self.connections[key].read() for _ in range(size)])

    def errors(self):
        replies = (reply for batches in self.replies.values() for batch in list(batches) for reply in batch)
        return [reply for reply in replies if isinstance(reply, Error)]

    def wait_for_shedding(self, count=200):
        wait_until(lambda: len(self.errors()) >= count, "requests to be shed", 20)


def outlast_the_first_election():
    """A new primary takes any backlog for that of a failover."""
    time.sleep(3)


def test_a_shed_request_has_not_run_and_nothing_behind_it_overtakes_it(cluster, server):
    def batch(key, n):
        inner = [("RPUSH", key, f"{n}b"), ("RPUSH", key, f"{n}c")]
        return [slow_push(key, f"{n}a"), ("MULTI",), *inner, ("EXEC",), ("RPUSH", key, f"{n}d")]

    with Flood(server, batch) as flood:
        flood.wait_for_shedding(1000)
    assert set(flood.errors()) == {SHED}
    for key, batches in flood.replies.items():
        expected = []
        for n, (first, *queueing, transaction, last) in zip(flood.sent[key], batches, strict=True):
            ran = [reply != SHED for reply in (first, transaction, transaction, last)]
            assert queueing == ["OK", "QUEUED", "QUEUED"] and ran == sorted(ran, reverse=True)
            expected += [f"{n}{part}" for part in itertools.compress("abcd", ran)]
        assert cluster.call("LRANGE", key, 0, -1) == expected


def test_a_repeat_under_once_is_never_shed(cluster, server):
    def batch(key, n):
        return [slow_push(key, n), ("ONCE", f"{{{key}}}token", 600_000, "INCR", f"{{{key}}}count")]

    flood = Flood(server, batch)
    for key, connection in flood.connections.items():
        assert connection.call(*batch(key, 0)[1]) == 1
    with flood:
        flood.wait_for_shedding()
    assert {repeat for batches in flood.replies.values() for _, repeat in batches} == {1}


def test_only_the_flood_is_shed_and_status_names_its_shard_and_user(cluster, server):
    def light(user):
        with log_in(server, user) as client:
            for _ in range(50):
                client.send(("INCR", user))
                time.sleep(0.02)
            return [client.read() for _ in range(50)]

    def closed_loop(key):
        with log_in(server, "flood") as client:
            return [client.call(*slow_push(key, n)) for n in range(50)]

    def paced_load(key):
        with log_in(server, "flood") as client:
            for n in range(50):
                client.send(slow_push(key, n if key == "paced" else "the same"))
                time.sleep(0.01)
            return [client.read() for _ in range(50)]

    def bulk_load(key):
        with log_in(server, "flood") as client:
            return client.pipeline(slow_push(key, "x" * 50_000) for _ in range(50))

    primary, epoch = cluster.primary(), cluster.shard()["epoch"]
    with Flood(server) as flood, ThreadPoolExecutor(6) as pool:
        flood.wait_for_shedding()
        others = [(light, "fares"), (light, "flood"), (closed_loop, "closed"), (bulk_load, "bulk")]
        others += [(paced_load, "paced"), (paced_load, "repetitive")]
        for name, task in [(name, pool.submit(client, name)) for client, name in others]:
            assert task.result() == list(range(1, 51)), name
        named = "shard 0 sheds requests of the user flood"
        wait_until(lambda: named in cluster.run("status", cluster.address, check=False).stdout, "status")
    with urllib.request.urlopen(f"http://{primary.address}/metrics") as page:
        shed = [
            line for line in page.read().decode().splitlines() if line.startswith("quorate_requests_shed")
        ]
    assert [line.split()[0] for line in shed] == ['quorate_requests_shed_total{shard="0",user="flood"}']
    assert cluster.shard()["epoch"] == epoch and len(cluster.copies()) == 3


def test_loaders_that_outrun_the_shard_are_only_slowed(server):
    outlast_the_first_election()
    with Flood(server, connections=32, retries=0) as loader:
        time.sleep(1.5)
    assert loader.errors() == []


def test_an_exempt_user_waits(cluster, server):
    assert cluster.primary().call("CONFIG", "SET", "never-shed", "other, flood") == "OK"
    outlast_the_first_election()
    with Flood(server) as flood:
        wait_until(lambda: flood.most_tries == 3 or flood.errors(), "a request to time out twice")
        assert flood.errors() == []
        assert cluster.primary().call("CONFIG", "SET", "never-shed", "other") == "OK"
        flood.wait_for_shedding()


def test_a_failover_and_its_backlog_are_only_a_wait(cluster):
    gateway, old = cluster.add_gateway(), cluster.primary()
    with Flood(gateway, load=0.4) as clients:
        wait_until(lambda: all(clients.replies.values()), "the first replies")
        for node in cluster.nodes:
            node.pause()
        time.sleep(1)
        for node in cluster.nodes:
            node.kill() if node is old else node.resume()
        cluster.wait_for_heir(0, old)
        time.sleep(1)
    assert clients.errors() == []


def test_not_even_a_flood_is_shed_in_the_first_seconds_after_a_failover(cluster, server):
    old = cluster.primary()
    outlast_the_first_election()
    with server.connect() as client:
        assert client.call("SET", "fares", 1) == "OK"
        old.pause()
        client.send(("SET", "fares", 2))  # A gateway sees an outage only if a request meets it.
        time.sleep(0.3)  # The outage's length.
        killed_at = time.monotonic()
        old.kill()
        heir = cluster.wait_for_heir(0, old)
    with Flood(heir if server is old else server) as flood:
        wait_until(lambda: SHED in flood.errors(), "a request to be shed", 20)
        assert time.monotonic() - killed_at > 3


def test_a_client_that_turns_its_replies_off_amid_refusals_is_closed(cluster):
    def batch(key, n):
        return [slow_push(key, n), (b"CLIENT", "REPLY", "SKIP"), ("SET", key + "quiet", n)]

    class QuietFlood(Flood):
        def read(self, key, sizes):
            while sizes.get():
                self.replies[key].append([self.connections[key].read()])

    with pytest.raises(ConnectionError), QuietFlood(cluster.primary(), batch) as flood:
        wait_until(lambda: any(task.done() for task in flood.tasks), "a connection to be closed", 20)


def test_loaders_that_close_their_end_behind_a_batch_are_only_slowed(server):
    def load(number):
        time.sleep(number * 0.2)
        with log_in(server, "flood") as client:
            client.send(*(slow_push(f"list{number}", n) for n in range(100)))
            client.socket.shutdown(socket.SHUT_WR)
            return [client.read() for _ in range(100)]

    with ThreadPoolExecutor(12) as pool:
        for replies in pool.map(load, range(12)):
            assert replies == list(range(1, 101))
