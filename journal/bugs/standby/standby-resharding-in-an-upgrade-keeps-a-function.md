# A resharding of a half-upgraded standby kept a replaced function

**Found by** a model, by reading.

**How it showed.** A test now shows it. After a forced promotion, the slots that had moved ran code that the source had replaced.

**Cause.** The move stored a variant, which a later primary of 0.3.0 did not clear. [Following had been mended](standby-upgrade-brings-back-a-function.md), and moves had not.

**Fix.** A move stores no variant below level 4. Nothing else stores one.

**Test.** `test_a_resharding_of_a_half_upgraded_standby_keeps_no_replaced_function`.
