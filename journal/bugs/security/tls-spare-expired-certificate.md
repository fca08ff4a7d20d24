# A renewal with a spare expired certificate was refused

**Found by** a model tester.

**How it showed.** The node logged "certificate has expired", and kept the old certificate.

**Cause.** The expiry was the earliest in the whole file.

**Fix.** If the chain verifies, certificates that have already expired do not count. The first fix counted only the verified path, and a second model tester showed that it hid the expiry of a cross-signature that clients need.

**Test.** `test_a_spare_certificate_of_a_renewed_chain_counts_unless_it_has_expired`.
