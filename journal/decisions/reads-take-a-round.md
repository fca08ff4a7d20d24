# Reads wait for a round; a lease would save about a tenth

**Replication and the request's path:** Confirm reads by a round, not by a lease.

## The problem

A read waits for a batch, even an empty one, to reach every in-sync replica. That proves that none has taken over,
with no clock. Under a lease the primary would answer at once. What does doing without one cost?

## What was built

In 8e7e3ad, and removed in e2aebe7: while a round was confirmed in the last 500 ms, a read waited only for writes
that ran before it. That is the cheapest a lease can be. A safe one must also make heirs wait it out.

`bench/compare --seconds 2 --keys 100000` at 10f59ce, over loopback on an otherwise idle 32-core virtual machine.
Medians of three alternating runs, with the range, in operations per CPU-second of all three processes.

| Load | Round | Lease |
| --- | --- | --- |
| Tollgate at 11,000/s | 10,070 (9,722-10,698), p99 0.63 ms | 11,166 (10,985-11,747), p99 0.68 ms |
| GET, 200 connections, flat out | 78,800 (73,700-98,400) | 85,100 (73,900-95,500) |

## The choice

Rounds, with no option. The guess was that GET would gain most, and it gained nothing that shows above the noise:
under load one empty round serves a whole turn's reads. Tollgate's traffic gains 11%, and no tail latency, since
seven commands in ten are writes and a read behind one waits anyway.

A lease would also add its length to every failover after a crash, which now takes tens of milliseconds, and
would make linearizability depend on clock rates. What a round does cost a read is one round trip to the replicas.
