# Wide patterns took a link to every primary while notifications were off

**Found by** a model tester, in [the fix that gave such patterns a twin](gateway-wide-pattern-hears-one-shard.md).

**How it showed.** 400 subscribers to `*:news` on eight shards used up a gateway's links. Each was also closed when its link to any primary broke.

**Cause.** The gateway did not know whether a node had notifications on. Each node has that setting for itself, so one node cannot answer for the others.

**Fix.** A node pushes `notifying` to a twin's link once it has had notifications on in its present run. Until a gateway has seen that push, only one of its subscribers, the lookout, holds twins at the nodes.
The push covers the node's whole run, so neither a broken link nor a change of lookout can hide it, and neither closes anybody.

**Cost.** When notifications are first turned on, the other subscribers of wide patterns are closed once, since they may have missed some. From then until the gateway restarts, each takes a link to every primary. They do so below protocol level 4 too.

**Test.** `test_wide_patterns_need_no_other_primaries_until_one_has_notifications`. The lookout has no model, and is not in the simulator.
