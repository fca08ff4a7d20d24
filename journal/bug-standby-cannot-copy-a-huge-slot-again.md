# A standby cannot copy a slot of over 1 GiB again

**Found by** a model. It is partly fixed.

**How it showed.** That slot kept its old state, and the rest of its shard fell behind.

**Cause.** A new copy is staged in memory and written as one group (B3), so its size has a limit. Passing the limit ended the whole follower, which began again at the same slot.

**Fix.** Only that slot is given up, and it is tried again every 30 s. The other slots follow. `WAITSTANDBY` still gives 0 at that slot's source shard.

**Attempt.** With the limit lifted, a lone node copied a slot of 1.2 GB, but its memory peaked at 3.6 GB. That could get a node killed which has just its source's memory, so the limit stays. A full fix must stage the copy on disk.

**Test.** `StagedCopy.OfAnOversizedSlotHoldsUpNoOther`. The expected failure `standby_cannot_copy_a_huge_slot_again` shows the rest.
