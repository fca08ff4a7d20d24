# A paused restore went on after two swaps of a pair

**Found by** a model tester.

**How it showed.** While a restore was paused, the pair swapped, a second restore ran, a client wrote, and the pair swapped back. The first restore then wiped that confirmed write.

**Cause.** Claims belong to one cluster, so the second restore overtook none at the first.

**Fix.** A standby's slots get a new claim just before they are promoted.

**Test.** `test_a_restore_does_not_go_on_after_its_cluster_has_been_a_standby`.
