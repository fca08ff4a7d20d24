# A force that was declined left healthy shards stopped

**Found by** a model tester.

**How it showed.** One shard of the source could not write. `quorate promote --source-gone` stopped the others before it asked, and then said that nothing was changed.

**Cause.** The check that every shard can write ran only for a planned promotion.

**Fix.** It runs for both. If it fails, the tool asks first, and stops and drains what it can after a yes.

**Test.** `test_a_force_that_is_declined_stops_no_shard`.
