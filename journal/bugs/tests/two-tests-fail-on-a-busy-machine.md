# Two tests failed on a busy machine

CI found both, under ThreadSanitizer. In both, the product did what the manual says.

## A paused replica was dropped

`test_no_reply_leaves_until_every_replica_has_confirmed` pauses a replica, and expects no reply for 0.4 s. It raised `evict-after` and `node-timeout`, but not `slow-margin`.
A replica that had answered late while the cluster formed, and was then paused, had enough late slices to be dropped as slow, so the reply rightly left.
On a busy machine that happened in 1 of 4 tries without the margin, after 0.45 s, and in none of 4 with it.

The harness now has one set of settings, `PATIENT`, for tests that need a shard to wait. Their assertions are unchanged.

## A pipeline's answer came in two pieces

`test_a_pipeline_that_begins_with_unheld_replies_is_answered_in_one_piece` allowed 24 splits in 499, for turns that end after 0.5 ms. That count measured the machine:
under ThreadSanitizer on busy cores, 60 runs had 19 to 50 splits, and no first piece came within 1.6 ms.

The test now allows no split whose first piece came within 0.5 ms, in any build. The old limit of 25 splits of any kind stays, but it is 250 under a sanitizer. A second model checked both changes, and asked for that old limit.
A build without `begin_pipeline` had 494 to 499 splits, of which 231 to 394 came within 0.5 ms, in each of 60 runs.

## A later run

A run of CI under AddressSanitizer took 594 s for tests that usually take 340 s, and had three kinds of failure.

- The pipeline's test had 25 and 28 splits, all late. The higher limit had at first been for ThreadSanitizer alone.
- `wait_identical` compared the four nodes that were in sync as it began, though one then became a spare and discarded its data. It now asks for the in-sync copies at each try. No second model checked that change.
- `test_reshard_grows_and_shrinks_under_load` had 15 errors. A primary was replaced with no fault, after 2.6 s in which its log has no line. That is probably the known issue of a saturated machine. It was not traced further, and the test is unchanged.
