"""Threads that read and write a node's sockets change nothing that a client can see."""

from harness import wait_until


def test_a_job_never_goes_to_a_consumer_that_closed_before_it_was_pushed(make_cluster):
    node = make_cluster(shards=1, replicas=0, io_threads=3).primary()
    with node.connect() as producer:
        for _ in range(40):
            with node.connect() as consumer:
                consumer.send(("BLPOP", "jobs", 0))
                wait_until(
                    lambda: "blocked_clients:1" in producer.call("INFO", "clients"), "the pop to block"
                )
                node.pause()
            producer.send(("RPUSH", "jobs", "job"))
            node.resume()
            assert producer.read() == 1 and producer.call("LPOP", "jobs") == "job"


def test_a_checked_load_outlasts_a_failover(make_cluster, load, rate):
    cluster = make_cluster(shards=1, io_threads=2)
    traffic, old = load(cluster, rate=rate), cluster.primary()
    paced = load(cluster, rate=100, keys=500)  # Its requests go on coming during the outage.
    traffic.wait_served()
    old.pause()
    cluster.wait_for_heir(0, old)
    old.resume()
    traffic.wait_served()
    paced.wait_served()
    traffic.finish()
    paced.finish()
