# Through a gateway, a script found another shard's slot empty

**Found by** a model tester. A script's `CLUSTER COUNTKEYSINSLOT` and `GETKEYSINSLOT` gave 0 and no key.

**Cause.** These two skipped the check that makes `KEYS` and `DBSIZE` fail there.

**Fix.** They use that check, so the script now gets an error.

**Test.** `test_a_script_does_not_take_another_shards_slot_for_empty`.
