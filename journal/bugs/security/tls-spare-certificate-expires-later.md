# A spare certificate that expired hid a failed renewal

**Found by** a model tester. A cross-signature in a node's file expired while the node ran. Status then said for good that the certificate had expired, and no longer reported an unusable renewal.

**Cause.** Which spare certificates counted was decided once, when the files were read. The report of an expiry also took the place of any other.

**Fix.** The expiry is worked out at each question, so a running node says what a restarted one would. A node whose certificate really has expired also says why it cannot use its changed files.

**Test.** `test_a_spare_certificate_that_expires_while_the_node_runs_hides_no_failed_renewal`.
