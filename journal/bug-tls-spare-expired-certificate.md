# A renewal with a spare expired certificate was refused

**Found by** a model tester.

**How it showed.** The node logged "certificate has expired", and kept the old certificate.

**Cause.** The expiry was the earliest in the whole file.

**Fix.** If the chain verifies, only the verified path counts.

**Test.** `test_a_renewed_chain_may_hold_an_expired_certificate_that_no_path_needs`.
