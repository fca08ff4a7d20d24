# Spreading primaries with the fewest hand-overs

**The cluster's state:** Spread primaries with the fewest hand-overs.

## Problem

When a rack returned to a cluster of 540 nodes, the steward made 47 to 65 hand-overs to give it back about 26 primaries.
Each one costs that shard's clients a redirect and a reconnect, and each batch costs a renewal of the roll.

`Balance.At540Nodes` in the simulator showed the same thing, and three causes:

- The planner compared plain counts, and took the best step available at the time. While the returning copies were still
  catching up, the best step was often between two other racks, and had to be undone.
- It ranked steps by rack first, so it filled one host of the empty rack beyond its share, and then mended that.
- Hosts of different sizes were pushed towards equal counts.

## Options

| Option | Verdict |
| --- | --- |
| Remember each shard's first primary, and hand back to it | Exactly minimal for this case. But it needs a field in the record, and says nothing once spares have replaced nodes. Not built |
| Wait until no copy is catching up | One stuck copy would stop all balancing, and with three racks a lost one can leave two thirds of the primaries in one. Not built |
| Solve it as a flow problem | Minimal, but far more code, and the steward plans again every second from a map that has changed. Not built |
| Measure each domain against its share of the copies, those still catching up included | Chosen |

A returning rack's share is then reserved from the moment that its nodes are back, so no other rack looks short. Among
the steps that even out racks, the one that suits the hosts best goes first. While any shard is short of copies, only a
difference of 40% of a share is acted on. A batch touches each host once, and batches are a second apart.

## Result

`build/stories --gtest_filter='Balance.*'`. Hand-overs are given as those made while the rack was away plus those after it returned.

| Shards, racks, nodes to a host | Primaries lost | Hand-overs before | Now | Busiest host before | Now |
| --- | --- | --- | --- | --- | --- |
| 30, 3, 10 | 10 | 0 + 10 | 0 + 10 | 9 | 4 |
| 60, 7, 9 | 9 | 4 + 12 | 0 + 8 | 4 | 4 |
| 180, 7, 6 | 26 | 2 + 39 | 0 + 26 | 4 | 3 |
| 180, 7, 16 | 25 | 0 + 46 | 0 + 25 | 8 | 6 |

## A step that came too soon

In about one run of four at 540 nodes, one more hand-over followed between two other racks. While only some copies had caught up, the best step
available took a primary from a host that had none to spare, and that host had to be mended afterwards. So until every copy is back, a step between
racks must also suit both hosts. With six nodes to a host, 2 of 8 seeds had the extra hand-over before, and none of 12 after.
