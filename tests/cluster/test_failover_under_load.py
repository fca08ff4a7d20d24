"""A failover under a fixed rate of single requests, which pile up in the outage. It runs so under each sanitizer too."""


def test_a_backlog_of_single_requests_is_worked_off(make_cluster, load):
    cluster = make_cluster(shards=1)
    # The load keeps its rate in every build only if it has an end. The connections carry that rate at 50 ms a reply.
    traffic = load(cluster, rate=2000, pipeline=1, connections=100, duration=600)
    old = cluster.primary()
    traffic.wait_served()
    old.pause()
    cluster.wait_for_heir(0, old)
    old.resume()
    traffic.wait_served()
    traffic.finish()
    cluster.wait_identical()
