# `recover` ignored slot moves, and forgot earlier recoveries

Model testers found these:

| Bug | How it showed | Cause |
| --- | --- | --- |
| tools-recover-hides-loss-of-moved-slots | Slots that moved in after the survivor left came back empty, unannounced | A survivor did not say which slots it has |
| votes-recovery-forgets-incoming-range | A range that its source had given up was neither named nor set aside | The report and the `Revival` had only the record's own slots |
| votes-roll-recovery-undoes-moves | Recovering a lost roll deleted ranges that had just moved | Maps were saved seconds after the logs, and those old records became the chosen ones |
| J38 | After nine recoveries a returning copy discarded writes with no backup | The list dropped its second entry |

**Fix.**

- A survivor says in which slots it has keys. If its shard may have gained slots since it left, the report says that they come back empty, and names the longest empty ranges.
- A range that its source has given up counts as the dead shard's. One that it has not keeps the recovery waiting, unless an in-sync copy survives.
- A node saves its map at once when its shard's slots change. That only narrows the gap, so replacing a roll also settles every slot (`admin/slot_owners.cpp`): the later of two records has it, a range that the source's
  log marks as given up goes to the target, and a source keeps a range that it still has if nothing is left of the target. A target with keys of slots that it does not get sets them aside first.
- A full list of recoveries merges its two oldest.

**Cost.** One more save of the map at each node of the two shards, for each range moved. After a lost roll, a target that was only part of the way through a range sets that part aside too, since it cannot be told from one that had served it.
A merged entry may make a copy set aside data that nothing overruled.

**Tests.** `Survivors.ALostRollUndoesNoMove` and `Survivors.TheReportNamesSlotsThatMovedInAfterTheSurvivorLeft` among the stories, and `tests/unit/cluster/recovery_test.cpp`.

**What failed on the way.** The first fix took a slot for purged if the target had keys in it and the source had none. A model tester showed that this brought back keys that clients had deleted during the move
(roll-recovery-undoes-deletions). A purge now ends with an empty entry for each slot, six bytes that every release ignores, and only that mark counts. `Disaster.ARangeWhoseKeysClientsHaveDeletedStays` shows it.
A snapshot does not keep the marks, and the target may take writes before the source's replicas have them. [That gap is closed too](../failover/lost-roll-amid-a-hand-over.md).

The entry for a target's stray keys was also the first that named only some of a shard's slots. A copy saved the slots of the first entry that overruled it, and so could discard writes that a second recovery gave up
(move-hides-a-later-recovery). It now saves those of all, and the backup's name counts them. `test_a_copy_that_two_recoveries_overrule_saves_the_slots_of_both` shows it.
