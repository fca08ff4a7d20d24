# Two snapshots outvoted an intact copy that was slow to boot

A model tester found it. After a power cut, two of a shard's three disks were put back from snapshots, and the third machine was slow. After 20 s the shard served an old value, once in a lower epoch than the intact copy had used. Release 0.2.1 waited.

## Cause

F4 let two trusted logs go on without a silent copy. A folder is trusted when no node that answers has a later beat, and here all those nodes were rolled back together.

## The search for evidence

| Evidence | Why it does not do |
| --- | --- |
| Anything in the folders | A snapshot of a stopped machine is, byte for byte, what a power cut leaves |
| The clock | A long outage looks the same as an old snapshot |
| Beats at keepers that kept running | They lag by up to 8 s, so a recent snapshot passes. To be exact, each write would have to wait for a keeper |
| A ring or a clean stop, with voters that remember | It is exact, and S14 already uses it |
| Voters that remember, about a node that the record does not name | It is exact: that node is not in sync. It is used now |

## Fix

`is_dispensable` in `logs.cpp` is the one place that lets trusted logs do without a node. By default it does so only on that last evidence, or for a node that a recovery left out. `restart-without-silent yes` gives the old rule. Trusted voters still renew the roll, so other shards serve, and `recover` says that nothing is at risk but a rollback.

`models/sealed.pml` with `WAITS` loses no write with one disk or two put back unseen (0.5 and 11.7 million states), and `BREAK_F4_SILENT` does. The simulator's switches `F4_silent` and `F4_dropped` each lose a write. The second is the case in which the snapshots are from while the intact copy was out of sync. `test_by_default_a_shard_waits_for_its_silent_copy_or_an_operator` runs real nodes.

## Cost

After a power cut or a stop, a shard with a node that stays dead needs a person again, or the setting. So does one whose longest log is on a full disk. The tests of a return without a machine now turn the setting on.

## What is left

If every node that the snapshots know as the shard's is rolled back, and every keeper that answers is too, old data is served although a node that joined later may be intact. Waiting for all spares would stop every shard for one dead machine, and would still miss a node that joined the cluster after the snapshots.
