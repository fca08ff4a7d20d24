# Tests for the open bugs that had none

Each row of the known issues was matched with a script in `tests/known/bugs/` or with a simulator's test. The runs were on three cores of a busy machine.

## Now shown

| Issue | Test |
| --- | --- |
| A spare does not return after a power cut | `silent_spare_holds_up_every_shard.py` |
| The power fails before a write that a full disk cut short is blanked | `power_fails_before_a_cut_write_is_blanked.py` |
| `quorate wait` does not say that a node is on probation | `wait_does_not_name_a_slow_disk.py` |
| [All of a shard's disks hang](../bugs/storage/hung-disks-stop-reads.md) | `hung_disks_stop_reads.py` |
| Two zones are cut apart, and a primary in the third dies | `OpenBugs.AShardWhoseReplicasZonesAreCutApartAlwaysFailsOverQuickly`. Of 300 seeds, two took 8.5 and 9.8 s, and two others just over 5 s. The choice of a spare was not confirmed as the cause |

## Not reproduced

| Issue | Tried |
| --- | --- |
| A one-way cut on a saturated machine stops healthy shards for 8 s | 91 more seeds of `Starvation.ACutStallsNoShardForLongAndItsHealingCostsNoCopy`, half of them with 60 busy loops. The longest outage was 2.8 s |
| Healthy copies are dropped after a partition heals | Those seeds, and 300 cuts of 0.5 to 25 s among 18 simulated nodes. No copy was dropped in the 10 s after any of them. The dead node that goes unreported was not tried again |
| A resharding on a saturated machine fails some requests | Eight runs of `test_reshard_grows_and_shrinks_under_load` beside 12 busy loops. All passed. The hand-over from a capped disk was not tried |
| `bench/migrate` does not end with values of 32 KB | Three runs with 200 MB. Each copy out of Quorate took under 4 s with its comparison. The `bytes-*` rows were not tried again |
| 214 of 1,500 nodes restart at once | One run of `simulate --lose-rack kill --nodes 1500 --cores 1 --return 6`. The longest stall at the return was 350 ms, though two copies were dropped |

## A seed that seems to break the order of messages

Seed 5191 of `Gateways.KeepEveryRuleWhileOneReplacesTheOther` reports that one client's messages changed order. The trace shows that the two messages came from different clients, which had the same number as publishers. Each client's own order held.
That number comes from a gateway's id and a client's id. The likely cause is that both simulated gateways number their clients from 1, and then pass them back and forth. That was only read, and the seed still fails.

## Steadiness

`hung_journal.py` could outlast its limit of 300 s, since each of its 20 turns may wait for up to 40 s. One run took 142 s. It now begins no turn after 200 s.
