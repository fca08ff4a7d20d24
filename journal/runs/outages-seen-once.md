# Outages that were seen once, and two limits

| What was seen | The attempt | Result |
| --- | --- | --- |
| A one-way cut on a saturated machine stopped two healthy shards for 8 s | `Starvation.ACutStallsNoShardForLongAndItsHealingCostsNoCopy`: 42 nodes and 20 busy loops share two cores, and a rack is cut off in either direction or both | Not reproduced. The worst wait of any shard in nine seeds was 2.1 s. [A primary that stalls in every round](../bugs/overload/starved-primary-runs-nothing.md) would explain it |
| Healthy copies were dropped after a partition healed | The same story | Not reproduced: none was dropped. The dead node that went unreported was not tried |
| A zone's loss or return on starved machines stalled shards for 3 to 16 s | `StarvedPrimaries.AZoneFailsOverAndReturnsAmongThem` | Reproduced and [fixed](../bugs/overload/starved-primary-runs-nothing.md) in the simulator. It has not run on real machines again |
| 214 of 1,500 nodes restarted at once, and a shard stalled for 2 to 5 s | One run of `simulate --lose-rack kill --nodes 540 --cores 1 --return 6` | Not reproduced: the longest stall was 75 ms |

**No node is ready while its shard lacks a copy since its start.** That is rule U1. A node that said otherwise would let a rolling update stop the shard's writes.

**An operator's hand-over does not last below protocol level 3.** A record of level 2 has no place for the wish, and a rebalancer of 0.2.1 would ignore any other sign of it.
