# A replica that answered in bursts was never dropped

**Found by** the simulator, with seed 10407. It came with [the excuse for lost packets](../failover/lost-packets-cost-healthy-copies.md).

**How it showed.** A replica's answers came together every 200 ms. Every reply of its shard waited for them, for good.

**Cause.** Each silence of over 125 ms counts as one late slice, since it may be one lost packet, so no count of late slices was reached. The rule for a follower that is never quick did not apply either, because the last answer of each burst was quick.

**Fix.** A follower is dropped once four or more such silences have filled three quarters of the last 1.6 s, while its link has lost no packet and another follower has stayed under 100 ms.
A first version did not ask about losses. With 1% of all packets lost, it raised the evictions in ten runs from 3 to 11, and a story failed. With the check of losses there are 4.

**Result.** In 1,000 seeds of that plan, such a replica stayed in 4 before the fix and in none after it. A replica whose link flaps every 300 ms, soon after another's did, stayed in 1 of them both times. That is still open, as are the plans with tiny buffers.

**Tests.** Four plans in `failed_plans.inc`. A unit test with regular bursts passed without the fix, so it was left out.
