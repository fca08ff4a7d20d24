# A `restore --match` that woke late overwrote later writes

**How it showed.** A model tester cut one off halfway, ran it again, and started the writers. The first went on, and overwrote 983 of their 1,000 writes.

**Cause.** It took a fresh token for each request, so no later restore displaced it.

**Fix.** The claims of [the whole restore's bug](late-restore-wipes-a-later-one.md).

**Cost.** Two restores of different patterns in the same slots can no longer run at once. The earlier one stops, and says why.

**Tests.** `test_a_restore_that_wakes_after_a_later_one_changes_nothing`.
