# Where most clients read, a follower reports its sync with the next round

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
