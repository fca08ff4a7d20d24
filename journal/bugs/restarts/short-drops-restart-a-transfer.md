# Short drops made a large transfer start over for good

Bug: short_drops_restart_a_large_transfer_for_good. A model tester found it. It came with [the replacement of stalled links](../failover/slow-return-after-a-cut.md).

**How it showed.** A gateway's path carried 100 Mbit/s, and dropped everything for 0.5 s in every 3 s. A `SET` of 50 MB, which needs 4 s, got no reply in 40 s.

**Cause.** Each drop cost the link, and the request began again on the next one.

**Fix.** Each replacement adds 2 s to the time for which its requests' next link must go unacknowledged. Keeping the second link for good would be simpler, but a firewall may forget that one too.
The model tester's `SET` and `GET` now took 9.3 and 8.0 s, with one link lost.

**Cost.** A request that meets a second cut goes on at TCP's pace, or 2 s after the cut began. So do those that share its link.

**Test.** `test_a_long_transfer_outlasts_short_drops` in `tests/cluster/test_gateway_paths.py`.
