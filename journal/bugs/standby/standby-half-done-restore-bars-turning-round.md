# A half-done restore kept a former source from turning round

**Found by** a model tester.

**How it showed.** `quorate standby` failed at its backup, and a stopped cluster cannot finish a restore.

**Cause.** An export refuses a shard with withheld slots.

**Fix.** The tool asks for `EXPORT ASIS`, and names those slots. The backup keeps their mark, so a restore refuses them and takes the others. The list of changed keys is now synced too.

**Test.** `test_a_source_with_a_half_done_restore_can_be_turned_round`.
