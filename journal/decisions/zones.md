# Zones above racks

**The cluster's state:** Spread copies and voters over zones first.

**The problem.** With racks labelled `ZONE/RACK`, status said that nothing was wrong, and one zone's loss stopped five shards of six. `CLUSTER FAILOVER` was also undone within a second,
whenever the hand-overs moved the rebalancer itself, since only that node's memory held the wish.

| Choice | Verdict |
| --- | --- |
| Compare a zone and a rack wherever racks are compared | About forty places, and 0.2.1's nodes would still take two racks for one. A node now announces its rack as `ZONE/RACK`, and none of those places changed |
| Read the zone from a slash in the rack's label | It would change the meaning of labels that exist |
| Count any two copies in a zone as a clash | With one or two zones every shard would clash for good, and swaps would never be allowed. A zone may hold its even share, rounded up |
| Each copy's own `primary-zone` says whether it should lead | While the setting spreads, the planner could even out racks against it. That was a guess at two extra hand-overs, which proved to have come before the setting. Any live node's setting now counts |
| Prefer that zone's replica at a failover | Not built. With three zones it has no other copy, and the rebalancer hands back later |
| Keep an operator's hand-over in the node's entry | The rebalancer can hear of the new record first. It is in the record, from level 3. Below that, every node keeps the guess of 0.2.1's rebalancer, so the wish outlasts a change of rebalancer. To make no hand-overs at all below level 3 would leave a rolling upgrade's primaries crowded |
| Replace a lost zone's copies as far as the spares go | Every spare would be busy just when a second loss needs one. They wait while most of the zone is out |

`primary-zone` is off by default because it seats replicas: S primaries in one zone need S + 1 seats elsewhere.

**Tests.** `tests/sim/stories/zones_test.cpp` has 1 ms between zones, and `tests/cluster/test_zones.py` runs on loopback with no delay. The simulator's random plans have no zones. Nothing has run across real zones.
