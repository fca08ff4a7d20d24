# A source that restarted at a new address passed for a failover

**How it showed.** A model tester restarted a Valkey primary from an old snapshot at another port. The migration deleted 900 of 1,000 keys.

**Cause.** The first fix took only a new process at the same address for a restart.

**Fix.** A server may lack changes that were read only if its process has been a replica, as its count of replicated input shows.

**Tests.** `test_an_old_snapshot_at_another_address_is_no_failover`.
