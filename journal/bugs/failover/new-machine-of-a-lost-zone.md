# The machine that replaced a zone's only one got no copies

**Found by** a model tester.

**How it showed.** Three shards stayed short beside the new machine's three spares, and `quorate wait` gave up.

**Cause.** While most of a zone's nodes are dead, a short shard took no spare at all, so that spares are left for a second loss. The dead nodes count until they are forgotten, and the manual forgets them only after `wait`.

**Fix.** Such a shard takes spares of the zone that it waits for, after the usual delay. Other zones' spares are still kept. A first version chose the best spare of any zone and then refused it, which a model tester showed with a fourth zone.

**Test.** `test_new_nodes_of_a_zone_that_is_out_are_taken_and_other_spares_are_kept` in `tests/cluster/test_zones.py`.
