# Lost packets cost healthy copies, and a lossy primary was replaced late

**Found by** a model tester (faults 5 and J23), and by the simulator. Before Linux 6.15, or with 100 ticks a second, 1% loss dropped 15 to 24 healthy copies in 45 s.
A primary that lost a fifth of its packets stayed for over 0.5 s in 24 seeds of 400, and first dropped a healthy replica in 13. The stories hid the first by resending after 8 ms, and passed the second by the luck of their five seeds.

**Cause.** A follower was judged by its stream alone. There one lost packet looks like 200 ms of silence, or eight late slices, and three in a row on the primary's own link look like a dead replica.
A hand-over also repeated its datagrams only every 50 ms, over the very link that was losing them.

**Fix.** [The design](../../../docs/dev/design-slow-copies.md#lost-packets) has the rules. The primary asks a silent follower on the bus, and waits 250 ms for one that answers. A long silence counts as one slice. Losses on another link excuse more.
The primary asks to be examined when any link loses packets, and a hand-over repeats itself after 5 ms, doubling.

| In the simulator | Before | After |
| --- | --- | --- |
| 1% loss everywhere, 200 ms to resend: copies dropped in 30 s, by five shards | 32 | 0.4 |
| A primary with 20% loss, 8 ms to resend: out after over 0.5 s; drops a healthy replica | 24 and 13 of 400 | 1 and 1 of 3,600 |
| The same with 200 ms | 46 and 12 of 60 | 1 and 0 of 500 |

**Cost.** A replica with blocked TCP, an MTU hole or a stuck data thread goes after 0.25 s, not 0.05 s. Soon after a loss on another link, that is 0.65 s. A lossy primary that has not drained in 60 ms leaves its writes in doubt, where it had 300 ms.

**Tests.** `APrimaryThatLosesPacketsIsAlwaysReplacedInTime` and `SlightLossEverywhereSeldomCostsACopyThoughEachLossTakes200Milliseconds` fail without the fix. The stories of sick replicas and primaries, and the sickness seeds, now run with both waits.

## What failed on the way

- Repeating every 5 ms with no doubling filled a capped primary's link, and it stayed for up to 1.95 s.
- Six echoes with no control left a replica with 20% loss in for up to 4.3 s, once its long silences no longer counted. Comparing its echoes with another's takes 0.44 s at worst.
- A delay of 200 ms can also come as a row of silences. Amid noise such a replica then stayed for good in 37 runs of 50, so there is a rule for a follower that is never quick.
- `TheOnsetOfNoiseCostsFewCopies` failed when the random draws changed: two primaries went for a swell that put a third of their echoes over the bar. That no longer convicts within 0.8 s.

**Still open.** These are matters of odds. In one seed of 3,000 a replica with 200 ms of delay stayed for over 6 s, soon after the other had lost packets; that was not traced. A capped primary takes over 1.5 s in about one seed of 200. Amid noise, a replica with 200 ms of delay takes over 1.6 s in about one of ten.
