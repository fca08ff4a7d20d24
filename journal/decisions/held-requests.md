# Holding replies and requests

**Replication and the request's path:** Hold replies until confirmed, and requests until their slot is served.

## Problem

A primary runs a command at once but may not answer until its replicas confirm. If they never do, the answer must
be taken back. And while a slot has no owner, an error sends most stock clients into long back-offs or strands them,
where a short wait would have got them a redirect.

## Replies

A reply is written straight into its connection's output buffer, behind a mark that only confirmation moves. One queue
for the whole node lists each held reply's connection, round and length. Confirming a round pops the queue and moves
marks, so no byte is copied. Taking replies back is rare, and rewrites the buffers' tails.

The alternative, a buffer for each reply or round, costs an allocation and a copy for every command to make the rare
case simple. It was not built.

A held read that is taken back can be redirected, since it changed nothing. One case is different: `GET k` then
`SET k` in a pipeline, both held. The client would retry the read, and might see the write that it sent afterwards.
That read gets `INDOUBT` too.

## Requests

A request that meets a closed gate stays unparsed in the input buffer. Nothing is copied, and a connection that waits
costs one pointer on a list. The list is polled in each turn, and with more than 256 entries the passes are spaced out,
so 30,000 waiting clients do not slow the election that they are waiting for.

Holding has a price: a connection is ordered, so a held request delays those behind it, even for healthy slots. The
hold therefore runs from the start of the fault, and not from each request's arrival. A shard that is known to be
down is refused at once.

## Order after a refusal

If `SET k 1` is refused and the gate opens before `SET k 2`, the client's retry leaves 1. The requests at risk are
those that the client sent before it saw the refusal, which the server cannot know exactly.

| Rule | Fault |
| --- | --- |
| Refuse the rest of the present read | A pipeline can span several reads. |
| Refuse until the connection falls idle | A busy multiplexed connection never does, so the slot would be refused for ever. |
| Refuse up to the byte that had reached this machine, kernel buffer included | Misses requests that are still on the wire. Chosen. |

## Fairness

The first version checked the clock after each batch of 16 requests from one client. A script may run for a second,
so one pipeline of them would have passed the stall timeout and caused a failover, and so would five clients with one
script each. Now the clock, which is read after every command anyway for the slow log, bounds both a client's share
(1 ms) and the whole turn (10 ms).
