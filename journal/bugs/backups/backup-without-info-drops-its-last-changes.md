# A following backup without INFO dropped its last changes

**Found by** a model tester.

**How it showed.** The backup's user lacked `INFO`, its clock was a minute slow, and its stream stalled as it was stopped. It exited with 0 without an acknowledged write.

**Cause.** It took the time of its stop from its own clock.

**Fix.** It copies one slot of each shard, and takes that copy's time. That needs no further right.

**Cost.** Such a stop reads one more slot of each shard.

**Test.** `test_a_stop_waits_for_a_stalled_stream_though_the_user_lacks_info`.
