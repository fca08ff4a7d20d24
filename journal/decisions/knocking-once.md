# Why a killed rack was slower than a frozen one

**Failure detection and failover:** Try a suspect's port only once in each window.

## The problem

On 35 machines with 540 nodes, five rack kills gave a worst write outage of 1.7 to 2.7 s, though one machine had shown 0.4 s. A paused rack,
which must wait for a timeout, did better: 1.3 to 1.7 s.

## Wrong guesses

- **The load generator's map refresh.** The nodes' events ruled it out: the last FAIL itself came after 0.8 to 1.3 s.
- **A network saturated by clients.** At a third of the load, with a round trip of 2.6 ms in place of 19, it was the same: 1.7 to 2.3 s.

## The cause

FAILs came in two waves, most by 0.45 s and the rest after 0.75 s. A dead machine's counters showed about 13,000 datagrams and 12,000
connection attempts for each crash, where its 15 nodes and the 180 voters need 2,700. An asker repeats its check after 100 ms. Each repeat
made the voter probe and knock again, and the new knock closed the socket of the one in flight. Once the dead machine's queue was longer than
the interval, refusals came back to no one, and the repeats kept it long. Linux had rate-limited 96% of the refusals of those datagrams,
so they were nearly useless. Loopback has no such queue and no such limit.

## Options

Five rack kills each, at 300,000 ops/s.

| | Worst outage | Last take-over |
| --- | --- | --- |
| As it was (109ad16) | 1.7 to 2.7 s | up to 1.5 s in the runs examined |
| One knock a window, never replaced, with no probe beside it (b162a0e) | 0.64 to 0.77 s | 0.33 to 0.45 s |
| Also delay the checks of crashed replicas by a window (8c050df) | 0.63 to 0.86 s | 0.30 to 0.60 s |

The third gave no clear gain and delayed some FAILs to 3.3 s, so it was removed. Of what remains, about 0.15 s passes between a take-over and
the shard's first write.

## At 1,500 nodes

The same test did not recover. Live nodes were suspected 170 times in the first second, and then 800 to 1,000 times a second
for as long as it ran. Each suspicion asks the whole roll, so lost packets cause more packets. [The jury](jury-before-the-roll.md) and [couriers](couriers.md) are the answer to that.
