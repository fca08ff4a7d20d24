# A replica of a waiting source counted and listed its keys

**Found by** a model tester.

**How it showed.** It answered `DBSIZE`, `CLUSTER COUNTKEYSINSLOT` and `CLUSTER GETKEYSINSLOT` while its primary refused them.

**Cause.** A replica answers those from its own copy, past the gate.

**Fix.** `Checks::check_role` refuses them at a paired copy for which no primary vouches.

**Test.** `test_no_copy_of_a_waiting_source_answers_or_ends_the_wait`.
