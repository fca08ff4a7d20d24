# Two replicas outbid each other for ever beside very slow disks

**Found by** a model tester.

**How it showed.** Syncs took 2.5 s at a needed voter and at one replica. No replica was promoted in 45 s.

**Cause.** A ballot needs two syncs, and the later candidate gave way for 3 s at most.

**Fix.** While refusals stay that slow, the wait grows fourfold each time, and may pass 3 s, up to six times as long as the last refusal took.

**Test.** `test_rivals_stop_outbidding_each_other_beside_very_slow_disks`. Three attempts at a story in the simulator did not show the bug.
