# A gateway's slow log left out its own stall

**Found by** a model tester, who paused a gateway that had a request in hand.

**Cause.** The log used the clock of the gateway's timeouts, which leaves stalls out on purpose.

**Fix.** The log adds the stalls back. A request that arrives during a stall still counts only from when it is read.

**Test.** `test_the_slow_log_counts_the_gateways_own_stall`.
