# A primary rests 0.65 ms between rounds when its clients are many

**Replication and the request's path:** Rest between rounds when clients are many.

## The problem

At 11,000 operations a second on 2,000 connections, nearly every command woke the primary, got a round of its own and woke both followers. With syncs, a shard did 8,100 operations per
CPU-second, against 10,100 for Valkey or Redis with no files and no waiting. Nine tenths of that time is the kernel's. [An earlier round](forming-batches.md) had tried a least gap between rounds, and turned
it down: it saved only a fifth, since each request still woke the primary, and it slowed a client that waits for each reply.

## What was built

- **The loop sleeps through requests.** io_uring reads nothing until it is entered, so the loop calls `ppoll` on one socket: the link of the follower whose answer it needs last.
- **It rests only when that pays.** Counting clients was not enough, since 50 clients in a closed loop are many and would all be slowed. The test is how soon a connection sends again. If a quarter of
  the requests come within 3 ms of their connection's last, there is no rest. One serial client is either that quick, or too slow to fill a rest.

## How long

`bench/compare steady --keys 50000 --seconds 2` at 0572d14, on an otherwise idle 32-core virtual machine. Medians of three alternating runs; rates varied by up to a tenth.
The better peer did 10,100 operations per CPU-second, with a p50 of 0.22 ms.

| `gather-time`, ms | `disk`: thousand per CPU-second | p50, ms | A read's p50 | `memory`: thousand per CPU-second | p50, ms |
| --- | --- | --- | --- | --- | --- |
| 0 | 8.1 | 0.80 | 0.48 | 9.9 | 0.34 |
| 0.5 | 11.6 | 0.86 | 0.62 | 18.0 | 0.66 |
| 0.7 | 14.2 | 0.98 | 0.74 | 21.4 | 0.82 |
| 0.9 | 16.3 | 1.09 | 0.89 | | |

The aims were 1.3 times the peer with `disk` and twice with `memory`, with a p50 under 0.9 ms. No value meets all three. Processor time came first, as long as p50 stays under 1 ms, so the default is 0.65.

## What else was tried

Each was a change of one line in `rounds.cpp` at that commit, run beside the rows above with a rest of 0.5 ms. None but the last was committed.

| Change | `disk`: thousand per CPU-second | p50, ms | A read's p50 | Verdict |
| --- | --- | --- | --- | --- |
| None | 11.6 | 0.86 | 0.62 | |
| No early acknowledgement: reads wait for the round's sync | 14.7 | 0.90 | 0.90 | Turned down, narrowly |
| Seal at the last acknowledgement if under 0.15 ms of rest is left | 10.8 | 0.85 | 0.58 | It saves a wake-up, and makes more rounds |
| One round of writes in flight | 11.6 | 0.86 | 0.62 | No change here, but kept for the next table |

The surprise was the second row. The early acknowledgement costs a fifth of the shard's processor time: two more packets and one or two more wake-ups a round. Without it, both aims for `disk` would
just be met on this disk. But then a read waits for a disk that it does not need, and a rule that did so only on fast disks would make reads depend on a guess. A longer rest buys the same processor time for 0.08 ms of p50, and
leaves reads 0.15 ms quicker.

By arithmetic, and not built: a follower that never wakes for its sync, and reports it with the next round, costs about the same at equal p50.

## Flat out

Closed loops get no rest. There the cost of `disk` is in rounds that leave during a sync and only queue behind it. Thousands of operations per CPU-second, and in brackets a second, in the same session:

| Rule for rounds of writes | 200 connections | 48 pipelines of 8 |
| --- | --- | --- |
| (`memory`) | 90 (93) | 330 (407) |
| 250 µs apart, eight in flight | 69 (84) | 208 (282) |
| Two in flight | 74 (89) | 211 (281) |
| **One in flight** | 79 (97) | 223 (314) |
| 500 µs apart | 69 (84) | 240 (275) |
| 900 µs apart | 64 (74) | 247 (258) |

One in flight wins on throughput in both. It would add half a round trip to each write between zones, so it holds only where the quickest round under the present record took under 0.5 ms.

## What is left

In a profile of `memory` at this rate, sending replies and waking their clients took two fifths of the time, and reading and running requests a seventh. On loopback that includes the client's side of TCP. The peers pay it
too, and no number of rounds changes it.

## Against the aims

Measured at 6462d8b, by [the manual](../../docs/dev/performance.md)'s method. [Later work](one-acknowledgement-a-round.md) has newer figures. Rates are thousands of operations per CPU-second.

| Aim | At 56c292e | Now | |
| --- | --- | --- | --- |
| `disk` at 1.3 times the asynchronous peer | 6.4 | 12.8, against 9.8: 1.30 | Met, within the noise |
| Its p50 at 0.9 ms | 1.21 | 0.96 | Missed |
| `memory` at twice the peer, for 0.3 ms more | 9.6 at 0.38 ms | 19.0 at 0.79 ms: 1.94 | Missed |
| Three times the peer that syncs | | 1.29 | Missed |
| A p99 well under that peer's | | 0.17 of it | Met |
| No mix under the peer | | 0.76 to 0.91 in four mixes of mostly reads | Missed |
| Reads wait for no disk | 1.19 ms | 0.72 ms, and 0.92 with 5 ms syncs | Met |
| A serial `SET` no slower, `disk` and `memory` | 0.62 and 0.22 ms | 0.43 and 0.21 ms | Met |
| Flat out, `disk` at 0.8 of `memory` | | 0.79, and 0.74 pipelined | Missed |

With `memory`, `set-p32` and `get-p32` are 5% and 3% under 56c292e, with ranges that overlap. Redis's run with 5 ms syncs gave a p50 of 3.1 ms, which is less than one sync. That
was not explained, so the manual's slow-disk rows quote only Valkey.
