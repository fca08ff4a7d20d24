"""A logger's log outlasts an upgrade. One that release 0.3.1 wrote has no images of its keys."""

from test_loggers import assert_a_late_logger_saves_its_log, lose_two
from test_upgrade import NEW, OLD


def test_the_new_release_saves_a_log_that_the_old_one_wrote(make_cluster):
    def make_old(shards, **settings):
        cluster = make_cluster(shards, start=False, **settings)
        for runner in (cluster, *cluster.nodes):
            runner.program = OLD
        cluster.start()
        cluster.create(shards, 2)
        return cluster

    cluster, primary, second, spare = lose_two(make_old)
    spare.program = NEW  # From its next start on.
    assert_a_late_logger_saves_its_log(make_cluster, cluster, primary, second, spare)
