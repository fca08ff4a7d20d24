# A zone's loss on real servers

**Failure detection and failover:** A zone's loss on real servers.

1,540 nodes ran in three zones on 77 four-core servers, at b57b10e3. The worst server lost over 60% of its time to its host. Each zone was lost in turn for 4 s, at intervals of 18 s. No answer was wrong.

| The fault | The zone's seats | The prober's longest gap | Gaps over 1 s |
| --- | --- | --- | --- |
| z0 paused | About 170 of 495 | 3.2 s | 3 |
| z1 killed | 257 of 515 | 2.95 s | 18 |
| z2 paused | 438 of 877 | 7.9 s, and no take-over until the zone woke | 432 |

The report gave 7.9 s for the kill too, but that gap began just before the third fault. The seats of z1 are those that the next renewal removed. Those of z2 are inferred from the rule below and the roll's size.

## Causes and cures, in order of worth

**1. The survivors were a bare majority.** Each loss moved primaries to the other zones, and 14 s was too short to spread them again. The roll then lends seats to other zones, but it stopped as soon as the heavy zone held under half.
So every FAIL and ballot needed each of 439 surviving voters, on servers that were badly starved. FAILs came after 2.7 s, and no claim passed before the pause ended. One dead survivor would have stopped every failover.
**`primary-zone` gives that roll always.**

The cure lends seats until the heaviest zone or rack has two fifths, if the roll has over 24. A sixth of the survivors may then be slow. A story with 30 shards and one deaf survivor went from over 20 s to under 1.
The cost is a quarter more voters in that state: 1,250 in place of 1,001 for 500 primaries in one zone. Smaller rolls still have no margin.

**2. A lone copy was given a spare of the lost zone.** The worst shards of the first two faults had lost two copies. Their heirs took over within 0.9 s, and then waited 1.9 and 2.4 s for a spare.
The rebalancer prefers the zone that a shard lacks, and a spare is FAIL only once a stranger has probed it. The events do not show which spare was asked first, so this cause is inferred. A story reproduces it, with 1.4 and 2.85 s in two seeds of four.

The cure: a shard that refuses writes takes last the spares of a rack with two or more FAIL nodes. All four seeds then take under 0.8 s.

**3. Healthy copies are dropped as slow, about ten a second.** That is not cured. It leaves shards short, and its hand-overs renew the roll every few seconds, which held up three of ten rack losses.
A dropped copy that "makes no progress" is also replaced by a spare. One shard got two copies in z1 that way, three seconds before the kill. A replacement should keep to the stalled copy's zone.

**4. Primaries return slowly.** They wait for 10 s of calm, and then move 16 a second. A zone's 165 take about 20 s. That is not cured.

**5. Failed rounds lead to more work.** Once rounds could not reach a majority, hundreds of heirs will have asked the voters themselves, and strangers added about 400 suspicions a second. That is not cured.

## Not known

Neither cure has run on real processes. A history client's outage of 15.6 s on one slot was not traced; it would break promise 5. `create` took 26 and 39 s on these servers, and why is not known.
