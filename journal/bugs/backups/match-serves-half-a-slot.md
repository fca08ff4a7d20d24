# `restore --match` served half a slot

**How it showed.** A model tester killed a restore of 20 MB under one hash tag. A transaction then read 12 old and 188 new values.

**Cause.** The tool cut a slot into requests of 1 MiB.

**Fix.** A slot is one request. Withholding the slot meanwhile was the other option. A killed restore would then have left the slot's other keys refused, and a second `--match` could not have scanned them.

**Cost.** A large slot pauses its shard, so [there is a limit](match-of-a-large-key-stalls.md).

**Tests.** `test_a_large_slot_changes_at_once`.
