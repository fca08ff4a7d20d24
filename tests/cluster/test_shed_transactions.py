"""A repeat under ONCE is never shed, but it takes nothing else past a write that was."""

from harness import Error
from test_overload import SHED, Flood, cluster, slow_push  # noqa: F401


def test_a_transaction_with_a_repeat_announces_no_shed_write(cluster):  # noqa: F811
    def once(key):
        return ("ONCE", f"{{{key}}}token", 600_000, "INCR", f"{{{key}}}count")

    def batch(key, n):
        beside = ("LLEN", key) if n % 2 else ("PUBLISH", "news", n)
        return [slow_push(key, n), ("MULTI",), once(key), beside, ("EXEC",)]

    flood = Flood(cluster.primary(), batch)
    for key, connection in flood.connections.items():
        assert connection.call(*once(key)) == 1
    with flood:
        flood.wait_for_shedding()
    behind = [batch[-1] for batches in flood.replies.values() for batch in batches if batch[0] == SHED]
    assert behind and all(isinstance(reply, Error) for reply in behind)
