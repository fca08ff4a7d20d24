# A planned hand-over collects its votes before the primary drains

**Failure detection and failover:** Collect the votes before the primary drains.

## Problem

The plain order is to drain the primary and then let the heir run a ballot. That has two faults. The pause covers both
rounds of the ballot, each with a disk sync. And once the heir has been told "drained", the primary may not resume until a later
record is chosen, since the heir's claim may still succeed. So `CLUSTER FAILOVER` on the minority side of a partition would stop a
healthy shard until the partition healed.

## Decision

The heir votes first. With a majority in hand it asks the primary to yield, and the answer is valid only for the exact
record that both know to be chosen. The pause is one exchange between mates and one round of claims. With no majority in reach, the
primary is never asked.

If the heir dies after the answer, the primary waits one node timeout, runs a ballot that changes nothing, and resumes once that is chosen.
The new epoch voids the answer.

## Telling a rolling restart from a full stop

Both begin with SIGTERM. If each node handed over at once, a full stop would shrink records at random and then need
every last survivor in order to start again. So a node first publishes `leaving`, which only makes it a poor heir. It
publishes `draining`, on which others act, 100 ms later (plus 1 ms a node), and only if its mates and the roll are staying.
