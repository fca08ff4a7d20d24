# The path of a request: where its time went

**Replication and the request's path:** Prepare a whole pipeline before running it.

## The design

The parser hands out views into the read buffer and never changes it, so a request that has to wait for the gate is simply
parsed again. Preparing a request (name, arity, slot) needs no session, so a whole pipeline is prepared before any of it
runs, which is what allows prefetching. A blocked command keeps a copy of its arguments and runs again from the top; on
its timeout it runs once more with blocking forbidden, so each handler writes its own empty reply, and that reply is
confirmed like any read.

## What the profile showed

`dispatch_speed` runs the parser and executor alone, on 10,000 keys of 20 bytes in pipelines of 32. The guess was that
parsing and the case-insensitive lookup would lead, and a word-at-a-time name hash was planned. Together they were under
10% of a GET, so it was never built. Two other things were 46%:

1. **The slot's CRC16**, a byte at a time, is a chain of 20 dependent table loads. It now takes eight bytes a step.
2. **A cache miss inside the prefetch.** To prefetch a key's bucket we read its slot's table header, and with 16,384 slots
   on one node that header is cold. The slot is now prefetched first, and buckets, items and values follow, each for the
   whole pipeline.

| ns of CPU, median of 3 on a quiet machine | Before (71947bb) | After (8bd44e9) |
| --- | --- | --- |
| GET | 178 | 133 |
| SET | 265 | 224 |
| MULTI, INCR, GET, EXEC | 605 | 527 |
| WATCH, GET, MULTI, INCR, EXEC | 891 | 793 |
| EVALSHA of a rate limiter with two or three calls | 2,052 | 1,737 |

The later commit holds other changes too, among them the keyspace's value prefetch.

## Against the peers

`bench/compare`, operations per CPU-second of all three processes, median and range of 3 runs on a busy machine, at 9e70067:

| Row | Quorate | Better peer | Ratio |
| --- | --- | --- | --- |
| `multi-small` | 227k (183-230) | 54k | 4.2 |
| `evalsha-p32` | 254k (227-275) | 78k | 3.3 |
| `lua-p8` | 163k (146-175) | 65k | 2.5 |
| `watch-p8` | 142k (131-143) | 88k | 1.6 |

`watch-p8` misses the aim of 2. Its five commands cost 0.8 us of the 7 us that an operation takes, and over half of the
profile is the kernel, so the rest is not to be had in dispatch.

## WATCH

WATCH reveals nothing about data, so its reply waits for no round, unless it has to delete an expired key. Its safety
comes at EXEC: a change of tenure or the loss of a slot fails it.

A wrong turn: a WATCH that was redirected used to fail the connection's next transaction, in case that had been pipelined
behind it. The drills showed the cost. On a pooled connection the next transaction is someone else's, and it was dropped
with a silent nil, in 7 of 32 runs. The node already refuses what is queued behind a refusal for the same slot, with a
proper error, so the rule was removed.

## The last few percent of a pipelined GET

With sockets, 59% of `get-p32` is the kernel, 13% of it in waking the client. Runs of a few seconds differ by a tenth, which hides
any small gain. So several clusters stayed up at once, and their loads took turns of 0.1 s under SIGSTOP and SIGCONT. That resolves
about 3% on a busy machine.

| Change | Pipelined GET | Kept |
| --- | --- | --- |
| Follow each link of the lookups only once the batch is parsed (7b91419). One request's lead was too short for the slot's line | +8%; Tollgate's traffic +3% | yes, and it is less code |
| One reading of the clock for up to eight brief reads of one command (b46f90f). The clock was 4% of the profile | +3% | yes |
| Link-time optimisation | no gain | no |
| 1 ms between rounds | no gain: a round already carried 40 pipelines | no |

On an idle machine, in six alternating runs of 4 s, the first two together gave 1,356,000 (1,132-1,408) GETs per CPU-second against
1,286,000 (1,195-1,481), and 264,000 (254-333) against 278,000 (240-291) on `tollgate-p8`. Neither is outside the noise, so no gain is claimed.
What is left of our own time is spread thin, apart from 8% in prefetch instructions that wait, presumably for page walks.
