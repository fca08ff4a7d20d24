# Reads at replicas: forwarding against a read index

**Replication and the request's path:** Have replicas forward reads to the primary.

## The problem

A replica accepted `READONLY` and then redirected every read. A client that is set to read from replicas picks a replica again
after `MOVED`, so it failed every read. A replica cannot simply answer: it applies the stream up to 50 ms late, and cannot know that it
has been evicted. A lease would fix that with a clock, which no promise may rest on.

## The two that were built

- **Forwarding** (c372bcb). The replica sends a client's run of reads to the primary, over one link for all clients. The primary runs
  them behind its usual barriers and sends the replies back.
- **A read index** (1b4a4f1, removed in d034840). Once a turn the replica asks the primary for its commit mark. The primary answers after
  a round, and the replica applies that far and reads its own copy. It was built only far enough to measure: it would have deleted expired keys from
  the replica, and it ignored slot moves.

`bench/replica-reads` on a quiet 32-core AMD EPYC virtual machine, with the two commits alternating. Each cell is the median of three runs:
operations a second, p50 in ms, and microseconds of CPU a read at the primary and at all three nodes.

| `GET` of 200 bytes | At the primary | Forwarding | Read index |
| --- | --- | --- | --- |
| One client | 0.20 ms; 109, 175 | 0.26 ms; 114, 255 | 0.26 ms; 105, 244 |
| 11,000 a second on 200 connections | 0.30 ms; 61, 106 | 0.40 ms; 49, 120 | 0.38 ms; 47, 120 |
| Flat out on 200 connections | 103,000; 9.0, 10.2 | 118,000; 4.5, 18.6 | 128,000; 3.8, 17.4 |
| Pipelines of 16 | 1,040,000; 0.9, 1.1 | 1,090,000; 0.7, 2.0 | 1,040,000; 0.5, 2.0 |
| Values of 32 KB | 86,000; 10.2, 13.3 | 80,000; 7.3, 24.5 | 80,000; 6.9, 26.0 |

The generator's two threads probably limit the last two rows.

## The wrong guess, and the choice

The expectation was that the read index would take far more work off the primary, since the primary would do one round for a whole batch and
no lookup. It took off 5 to 30% more than forwarding did. A read's cost is its system calls and wake-ups and not its lookup, and both ways move those to the
replica and batch the rest.

Forwarding was kept because it has no gaps. A replica may not delete an expired key, and may not hide it either, since a key once seen gone must stay
gone. So a read index has to send such reads to the primary, and likewise `EVAL_RO`, which caches its script, and `PFCOUNT`. For a client that only
picks replicas, each such redirect is the original fault again. A read index also needs a safety rule of its own, to void an index when slots leave.
Forwarding inherits S1 and N1 and adds none.

A read stays in its client's input until it is answered, so nothing is kept for a retry: after a failover it is offered again, and runs locally if this
node is now the primary. The one read that is still redirected is an `XREAD` that would wait, because it would hold up the shared link.
