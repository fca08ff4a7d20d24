# Overload failed healthy nodes, and kept shards down

This covers J5 and D8, seen at 1,500 nodes on busy machines, and a slow election that the `bad-disks` drill showed once it ran on a real file system.

## A full network

**How it showed.** A promotion took 10.9 s, and four healthy nodes were declared FAIL. The simulator has a recipe: `simulate --lose-rack HOW --nodes 210 --latency 20000 --queue 1000 --capacity N`.

**Cause.** Every wait and every repeat had a fixed length. With round trips of a second, a probe was sent twenty times, its target was suspected, and seventy voters probed it too. That kept the queues full for good.

**Fix.** A probe bears the time. A node whose answers from two others are late stretches its waits and its repeats alike, up to eight times ([design](../../../docs/dev/design-detection.md#overload)).
[An earlier try](../../decisions/a-failover-on-a-full-network.md) thinned the probes alone, and so failed lossy nodes more often. Each cell is the worst shard's outage in seconds over seeds 1 to 5, and then the most healthy nodes failed.

| Stretched | `kill`, 1,300 | `kill`, 1,000 | `power`, 1,000 | `kill`, 850 |
| --- | --- | --- | --- | --- |
| Nothing | 6.1 to over 10; 9 | over 10 | over 10 | over 10 |
| Detection | under 2; 0 | 9.6 to over 10; 0 | 7.1 to 9.2; 0 | over 10; 0 |
| And repeats | not run | 4.8 to 6.4; 0 | 4.8 to 7.0; 0 | over 10; 0 |
| **And the waits for rivals** | under 2; 0 | 4.2 to 5.8; 0 | 4.5 to 5.6; 0 | over 10; 0 |

Stretching examinations too gained under a second, and up to sixteen times only just served at 850. Neither was kept, since both put off the verdict on a node that is really sick or gone.

**Cost.** While answers are late, a silent node is FAIL after up to 3 s and not 0.4 s. **What is left:** a network can always be too slow for any bound, and healthy copies are still dropped on a full one.
The fix has not run on a large fleet. The script of 150 nodes on one core passed twice without it, so it is no recipe.

**Test.** `Congestion.ANetworkAtItsLimitFailsOverAndFailsNoHealthyNode`.

## Slow disks

**How it showed.** With flushes of 500 ms, a rack's loss left a shard down for over 10 s in 4 runs of 10.

**Causes and fixes.** Three waits assumed quick saves.

- A renewal sealed the roll 1.5 s into the election. It now waits for eight of its own saves more. That alone made it 18 runs of 20, since the seal had been ending the duels below.
- The second candidate stood after 1.7 s. It now waits while the first is gaining answers.
- A voter that had accepted a claim refused its repeat, once it had promised a rival more, while its first answer was still waiting for the disk. It now repeats that answer.

**Test.** `Congestion.ARenewalLetsElectionsOnSlowDisksFinish`, and the drill.
