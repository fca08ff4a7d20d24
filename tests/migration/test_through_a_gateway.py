"""A gateway's address will do for Quorate's side of a migration."""

from datasets import assert_same
from migrations import both_ways, migrate


@both_ways
def test_a_migration_finds_the_nodes_behind_a_gateway(make_peers, make_cluster, inward):
    peers, cluster = make_peers(), make_cluster(shards=2)
    gateway = cluster.add_gateway()
    source, target = (peers, [gateway]) if inward else ([gateway], peers)
    with source[0].connect() as connection:
        connection.pipeline([("SET", f"key:{n}", n) for n in range(500)])
    migrate(source, target)
    assert_same(peers, cluster.nodes, at_least=500)
