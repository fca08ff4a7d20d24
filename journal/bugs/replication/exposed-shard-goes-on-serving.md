# A shard went on serving old data after a node had exposed it

It was found by reading, and a model tester's script showed it. With `restart-without-silent`, two rolled-back disks took over. The intact node returned, set its data aside and followed them. A keeper that returned late was only logged, or was never asked.

**Cause.** A verdict on a folder bore only on a take-over that had not happened yet.

**Fix.** Rule F6. A copy, a tail or a late beat that shows committed writes which the present history lacks puts that tenure in its node's entry. Every map remembers it, the shard's copies end, and only a recovery gives the shard a primary again.
A keeper now answers each run's first beat, since a run may have counted past it, and a keeper that returns after `restart-wait` is asked again.

**Tests.** The switch `F6_stops`, `LateWitness.AKeeperThatReturnsStopsAnOnlyCopyThatWentBack` and `test_a_copy_that_outlived_every_older_folder_is_set_aside`. The rule only takes steps away, so it has no model.

**On the way.** A dozen broken rules were no longer caught, since F6 stopped the shard before a client saw the loss. Those tests now break F6 too.

**Cost.** Such a shard needs `quorate recover`. An entry has one more field, at protocol level 4.
