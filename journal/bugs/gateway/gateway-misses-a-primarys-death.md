# A gateway missed a primary's death

**Found by** a new test of [withdrawn writes](../clients/requests-run-behind-a-withdrawn-write.md), which failed now and then on a loaded machine.

**How it showed.** Two primaries were killed while they ran a script, and the gateway still sent the script to a third.

**Cause.** A death counted only if the node had closed the link. The news of a successor can come first, and the gateway then drops the link itself. A trace of 60 runs showed two such drops, and two runs failed.

**Fix.** A link that ends after its node was replaced counts too. The node must still have left its shard.

**Cost.** A primary that was frozen or cut off can now count as a death, so a request that meets several of them in a row is withdrawn.

**Test.** `test_a_script_is_not_sent_to_a_third_primary_after_two_have_died_of_it` failed in 5 of 60 runs without the fix, and in none of 150 with it. No test forces the order of the two events.
