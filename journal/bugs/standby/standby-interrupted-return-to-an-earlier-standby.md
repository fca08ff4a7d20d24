# A former standby followed a source that did not watch it

**Found by** a model tester.

**How it showed.** A source went back to an earlier standby, and that run was killed. `WAITSTANDBY` gave 1, but the source did not stop when the standby was forced.

**Cause.** The standby got its contact first, and a former standby needs no further step to follow.

**Fix.** The source gets its contact first.

**Test.** `test_a_source_looks_out_before_a_former_standby_can_follow_again`.
