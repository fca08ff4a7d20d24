# Blocked clients waited for ever at a primary that was cut off

Bug: commands-cut-off-primary-strands-blocked-clients. A model tester found it.

**How it showed.** A primary lost its paths to the other nodes, but not to its clients. A replica took over and got jobs, while clients in `BLPOP`, `XREAD` and `SSUBSCRIBE` heard nothing at the old primary.

**Cause.** Waiting sessions were sent on only when the node's view changed. A node that is cut off gets no new view.

**Fix.** When a primary takes itself to be cut off, it does to those sessions what a new view would do. Their commands meet the gate again, and get the same `MOVED` as new ones.

**Cost.** If the replicas had only stalled, the waiting clients are redirected needlessly, and lose their places in the queue.

**Test.** `test_a_primary_that_is_cut_off_sends_its_waiting_clients_away` in `tests/cluster/test_blocking.py` timed out without the fix. The model tester's script passes.
