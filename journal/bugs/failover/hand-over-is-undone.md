# The rebalancer undid an operator's hand-over

**Found by** a model tester. A gateway could not reach one primary, and the manual's remedy is `CLUSTER FAILOVER` at a replica. The old primary led again 20 ms later, every time.

**Cause.** The rebalancer waited only after a failure, and saw a spread that one hand-over would mend.

**Fix.** It remembers which hand-overs it asked for. After any other in which the old primary stays, it leaves that shard's primary alone for ten minutes. This needs no change of protocol.

**Cost.** Primaries may be unevenly spread for that long, and another shard may be handed over to make up for it. A new rebalancer does not know of earlier hand-overs.

**Test.** `Balance.AnOperatorsHandOverIsNotUndone` fails without the fix.
