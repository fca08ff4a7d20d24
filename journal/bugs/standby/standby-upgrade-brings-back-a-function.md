# A half-upgraded standby brought back a replaced function

**Found by** a model tester.

**How it showed.** After a promotion, some slots ran code that was two versions old.

**Cause.** A new primary stored a variant, which a primary of 0.3.0 did not clear.

**Fix.** Following stores no variant below protocol level 4. A resharding of a half-upgraded standby can still store one; that was read, and not run.

**Test.** `test_upgrade_of_a_pair.py`.
