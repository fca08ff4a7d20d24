# `quorate reshard` said Done while the freed nodes held the roll

A model tester found it.

**How it showed.** After a shrink from six shards to three, the freed nodes were killed as soon as the command returned. In 14 of 27 shrinks they still held half of the seats or more, so the next failover needed `recover`.

**Cause.** The command ended with the last move. The roll is renewed only after the moves' ballots have died down.

**Fix.** Status says whether the roll is `settled`: its seats are the wanted ones, and none is held by a node that still claims an emptied shard. The command waits for that, also when it is run again after an interruption.

**Cost.** A resharding returns about one renewal later. It does not wait until every node is upgraded, and gives up with an error after a minute.

**Test.** `test_the_nodes_that_a_shrink_frees_can_be_killed_as_soon_as_it_is_done` in `tests/cluster/test_administration.py`. It is a race, so without the fix it failed in 3 runs of 6. With it, 20 runs passed.

**What failed on the way.** At first it waited with no limit, and also beside voters of 0.2.0, which want other seats. Another model tester found that a shrink then never returned. Only that model tester's script shows it.
