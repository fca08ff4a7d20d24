# A plan passed over the disk of a replica that answered late

**Found by** a model tester.

**How it showed.** With 75 million keys, a replica took over 3 s for `SIZES`, and `reshard` went ahead though that replica's disk was too small.

**Cause.** A replica or a spare that gave no answer counted as having a disk with no limit.

**Fix.** A node gets 5 s to greet and a minute to measure. If it gives no figure, and the cluster does not declare it FAIL within 5 s, `reshard` and `restore` refuse any plan that would give it data.

**Cost.** Those tools need to reach the replicas too. A frozen node that is not FAIL delays a plan by 10 s.

**Tests.** `test_a_plan_does_not_pass_over_the_small_disk_of_a_replica_that_answers_late` and `test_a_restore_and_a_growth_count_on_no_disk_that_they_could_not_measure`.
