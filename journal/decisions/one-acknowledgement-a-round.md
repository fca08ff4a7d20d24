# Where most clients read, a follower reports its sync with the next round

**Replication and the request's path:** Report a sync with the next round where most clients read.

## The problem

With [rests between rounds](resting-between-rounds.md), four mixes of mostly reads still ran at 0.76 to 0.91 times the peer's operations per CPU-second. The peer's replicas do nothing for a read.
Ours wake for every round. A round with even one write in it wakes each follower again when its sync ends, and the second acknowledgement then wakes the primary.
With a tenth of the requests writes, half of all rounds have one.

## Two ways to have one acknowledgement

Both were built in 15db3cd, and each was chosen by the share of writes among the last few hundred requests.

| Way | Who waits longer | Verdict |
| --- | --- | --- |
| Acknowledge only when the sync ends, if syncs take under 1 ms | Reads | Removed in ed0af75. It saved a seventh of the processor time and cost reads 0.25 ms, and a longer rest buys the same. It also made reads wait for a disk. That run's rows were not kept. |
| Acknowledge at once. The follower sleeps through the end of its sync, and reports it with the next round | Writes, by one round | Kept, where under two fifths of the requests are writes |

Nothing about safety changes: a write is still answered only once every copy has said that it is synced. A follower that gets no next round reports after 2 ms.
That is also the most that this can add to a planned hand-over, or to a follower's time when the primary compares it with `slow-margin`. A primary that is killed closes the link, which ends the sleep at once.

Reads need no sync, so rounds of mostly reads can also be further apart for the same p50. In ed0af75 the time between rounds grew from `gather-time`, at two fifths writes, to 1.4 times that with none.

## Measured

`bench/compare ROW --keys 50000 --seconds 1.5 --lanes 5` on an otherwise idle 32-core virtual machine, so five rows shared its disk, which adds about 0.1 ms to `steady`'s p50. Medians of six alternating runs.
Each cell has thousands of operations per CPU-second, and p50 in milliseconds. The first two columns also have the range.

| Row | Before (20574a3) | ed0af75 | With `gather-time` 0.55 | With 0.8 | With `ack-after memory` | Valkey 9.1 |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | 13.5 (12.8-13.8), 1.11 | 13.4 (13.1-14.7), 1.06 | 12.6, 1.05 | 14.4, 1.14 | 21.2, 0.79 | 10.0, 0.22 |
| `steady-sizes-writes` | 12.9 (12.5-13.8), 0.90 | 17.0 (16.0-17.6), 1.05 | 14.9, 0.96 | 18.2, 1.22 | 20.6, 0.79 | 13.8, 0.19 |
| `steady-sizes` | 15.1 (14.6-16.0), 0.82 | 19.1 (17.9-22.5), 1.00 | 18.1, 0.89 | 20.9, 1.15 | 23.0, 0.89 | 18.7, 0.18 |
| `steady-read-heavy` | 16.0 (15.6-17.0), 0.81 | 21.8 (20.4-22.9), 0.99 | 19.3, 0.88 | 23.1, 1.13 | 27.2, 0.90 | 19.3, 0.18 |
| `steady-gets` | 21.8 (21.4-24.5), 0.76 | 26.4 (24.1-30.7), 0.92 | 24.5, 0.83 | 28.3, 1.09 | 27.4, 0.92 | 26.2, 0.17 |

All four mixes reach the peer, for 0.15 to 0.18 ms of p50. Part of the gain is only the longer rest: for `steady-gets`, all of it. The rest shows in the third column, which for
0.06 or 0.07 ms has 15% to 21% more than the first in the three mixes with writes.

## Keeping p50 under 1 ms

With a third of the requests writes, p50 had passed 1 ms while the rate had a fifth to spare. So 6995e65 made the time between rounds 1.4 times `gather-time` times the share of reads, which
is under `gather-time` there. Medians of six alternating runs as above, but with one row at a time:

| Row | d9f4e73 | f9c7bcc | Valkey 9.1 |
| --- | --- | --- | --- |
| `steady-sizes-writes` | 15.9 (14.2-17.5), 1.06 | 15.5 (13.1-16.3), 0.96 | 13.5, 0.20 |
| `steady-sizes` | 18.6 (17.3-19.6), 1.01 | 18.1 (16.2-20.2), 1.00 | 19.7, 0.16 |

The 2% or 3% that it costs is within the noise. With the machine to itself, `steady-sizes` did not reach the peer before or after.

## What is left

In a profile of `steady-gets` on a busy machine, sending took 55% of the time, and waking the clients was a third of that. Sleeping and waking took 13%, and all of user space 16%.
A longer rest is the only lever that was found, and p50 is already at 1 ms. The bus threads took 0.6% of `steady`, and up to 8% of other rows while the machine was overloaded.

## Against the aims

Measured at c6525e2; `docs/dev/performance.md` at e32306d6 has the method and the rows. The earlier figures are from another run, so only the ratios compare, and those to about a tenth.

| Aim | At 6462d8b | Now | |
| --- | --- | --- | --- |
| `disk` at 1.3 times the asynchronous peer | 1.30 | 1.27 | Missed, within the noise |
| No mix under the peer | 0.76, 0.80, 0.82, 0.91 | 0.92, 0.96, 1.02, 1.03 | Missed in two mixes |
| p50 at 0.9 ms | 0.96 | 0.96 | Missed |
| Three times the peer that syncs, at half its p99 | 1.29, at 0.17 | 1.36, at 0.2 | The rate is missed |
| `memory` at twice the peer, for 0.3 ms more | 1.94 | 1.86, for 0.57 ms more than the peer | Missed |
| Flat out, `disk` at 0.8 of `memory` | 0.79, and 0.74 pipelined | 0.77, and 0.82 | Missed: the pipelined runs, pair by pair, gave 0.77, 0.82 and 0.77 |
| A serial `SET` no slower than 56c292e's 0.62 and 0.22 ms | 0.43 and 0.21 | 0.51 and 0.20 | Met. The rise with `disk` was not traced; a serial client's rounds are not paced |
