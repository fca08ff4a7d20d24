# A gateway shed the backlog of an outage while it shrank

The gateway's simulator found it, in 5 of 700 seeds.

**How it showed.** Just over 3 s after a shard's silence, requests got `TRYAGAIN`, though the backlog was shrinking.

**Cause.** Each queue judged its own backlog. A client that uses two shards takes all of its backlog from one queue to the other, so each queue saw dips and rises, and ended its excuse. A new queue also had no excuse until the end of its first turn.

**Fix.** `Turns` judges the sum of all queues, and each queue is excused for at least as long. A queue gets the excuse when it is made.

A first attempt compared each queue's peaks from one second to the next. It left four of twelve seeds failing, and was undone.

**Test.** `Gateways.ShedNoBacklogOfAnOutage` has those twelve seeds.
