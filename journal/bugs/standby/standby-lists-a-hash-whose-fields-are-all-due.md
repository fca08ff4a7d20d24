# A standby listed a hash whose fields had all expired

**Found by** a model tester.

**How it showed.** `KEYS`, `SCAN` and `RANDOMKEY` gave the key, although `EXISTS` gave 0.

**Cause.** A standby hides due fields and does not delete them. Those three commands looked only at the key's own deadline.

**Fix.** Lookups and listings share one test, `Keyspace::is_due`.

**Test.** `test_no_listing_shows_a_hash_whose_fields_are_all_due`.
