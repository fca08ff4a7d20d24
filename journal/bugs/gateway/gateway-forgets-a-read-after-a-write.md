# A gateway forgot a read that followed a write in one request

**Found by** a model tester.

**How it showed.** A script or transaction renewed a lock and read it again. Its client never heard of the lock's deletion.

**Cause.** The write's own invalidation took the client out of the gateway's table, where it had been noted before the request ran.

**Fix.** Such a request's slot is noted, and stays. The tester's idea, to keep readers whose requests are unanswered, would not do, since the invalidation follows the reply. In a plain pipeline the client still leaves the table, but that invalidation comes behind the read's reply, so nothing stays cached.

**Test.** `test_every_read_of_a_script_or_transaction_is_tracked` in `tests/cluster/test_tracking.py`.
