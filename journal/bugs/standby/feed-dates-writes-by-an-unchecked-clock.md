# A feed dated writes by a clock that nothing had checked

**Found by** model testers.

**How it showed.** `restore --until` included writes from 10 s later. That took a last host's reboot with a slow clock, or a backup that began to follow while the hosts disagreed.

**Cause.** The primary refused deadlines, but gave its guess of the time to the feed. The first fix kept a followed shard from leading under disputed clocks. That fix missed both cases above, and made `recover` wait in silence for a node that would not lead.

**Fix.** The first fix is undone. A primary that does not know the time marks its writes as undated, and begins no feed. A feed that later meets such a mark reports a loss, so its reader copies the slots again, and a backup refuses the time in between.

**Test.** `test_no_write_is_dated_by_an_unchecked_clock` replaces the first fix's test, which demanded that the shard take no write. The new test restores the backup instead.

**Cost.** A standby of a last host that has rebooted gets nothing until another host starts or `quorate trust-clock` runs. The standby then copies every shard that took a write.

**What failed on the way.** A model tester found that a copy of 0.3.0 fed undated writes with an earlier time. Below level 4, no node now leads under disputed clocks, as in 0.3.0 (`test_no_write_is_undated_while_an_earlier_release_may_feed_it`).
