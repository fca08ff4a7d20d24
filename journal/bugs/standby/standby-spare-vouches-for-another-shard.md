# A spare ended the wait of a restarted source

**Found by** a model tester.

**How it showed.** A spare that had once held another shard joined a waiting shard of an old source. The shard then gave an old value and took a write.

**Cause.** A node's assurance outlasted its membership of a shard.

**Fix.** A node drops its assurance when it leaves its shard.

**Test.** `test_no_copy_of_a_waiting_source_answers_or_ends_the_wait`.
