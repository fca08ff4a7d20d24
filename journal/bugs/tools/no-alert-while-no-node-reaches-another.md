# No alert fired while no node reached another

**Found by** a model tester.

**How it showed.** The bus ports were blocked, or every node came back with an empty folder. No slot took a write, and no alert was even pending after 100 s.

**Cause.** A node that was cut off went on exporting the last map that it had heard. A node in no cluster exported no shards, and so none that was down.

**Fix.** A node that is out of touch counts every shard as down. `QuorateClusterDown` no longer counts a node that knows of no shard.

**Test.** `test_a_node_that_reaches_no_other_counts_every_shard_as_down` and `test_each_alert_fires_when_it_should_and_is_explained`.

**Cost.** Nodes that wait over 30 s for `quorate create` raise the alert.
