# A standby could not copy a slot of over 1 GiB again

**Found by** a model.

**How it showed.** That slot kept its old state, and `WAITSTANDBY` gave 0 at its source shard for good.

**Cause.** A new copy is staged in memory and written as one group (B3), so its size has a limit. With the limit lifted, a node's memory peaked at 3.6 GB for a slot of 1.2 GB.

**Fix.** A first fix let the other slots follow. Status now names the cause, and `quorate standby` has such a slot copied in place, as a first copy is. That bars every promotion until the copy is whole, so the command first asks and saves the standby.

**Test.** `test_a_former_source_copies_a_huge_slot`, `StagedCopy.OfAnOversizedSlotHoldsUpNoOther`.

**Cost.** It needs an operator. If the source is lost during that copy, the standby's data is only in the backup.
