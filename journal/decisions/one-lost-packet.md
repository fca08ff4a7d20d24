# One lost packet

**Slow machines:** Shorten TCP's wait before it sends again.

## The problem

Linux waits at least 200 ms before it sends a packet again, unless later packets show the gap. A shard's replies all wait for that link. `rto_min` on the route
cures it, but needs the operator.

## Options

- **The socket option** `TCP_RTO_MIN_US`, at 5 ms. It needs Linux 6.15, and is rounded up to 8 ms at 250 ticks a second.
- **A nudge**: an empty batch to a follower that has owed an answer for 4 ms, which it answers at once. That shows a gap in either direction, on any kernel.

One shard ran on loopback in a network namespace that dropped 0.5% of the packets on its links, with early eviction off. An older kernel was imitated by
failing the option. Each figure is one run of 10 or 15 s on a busy machine. A stall is a wait of over 100 ms.

| | One serial writer: ops/s | p99 | Stalls | 10,000 ops/s: p99 | Stalls |
| --- | --- | --- | --- | --- | --- |
| Neither | 421 | 150 ms | 63 | 182 ms | 4 |
| Nudge | 2,721 | 4.4 ms | 4 | 190 ms | 6 |
| Option | 1,836 | 15.8 ms | 0 | 6.9 ms | 0 |
| Both | 2,800 | 4.4 ms | 0 | 8.3 ms | 0 |

With no loss, p99 at 10,000 ops/s was 2 ms. With 2% it was 500 ms for neither, 244 for the nudge, and 19 for the option or both. Those runs used BBR. CUBIC gave much the same:
64 and 5 stalls for neither, and 1 and 3 with the nudge.

## Choice

Both are kept. The guess that a nudge would do the whole job was wrong. Under load the next round already acts as one, and about one loss in 250 still stalls. Those are
probably losses of the retransmission itself, which only the timer recovers. Dialling a stalled link afresh would end them on older kernels too. It was not built, because the
primary cannot tell such a link from a descheduled follower without asking the kernel, and a closed link is itself a reason to evict.

## Links that stay silent

After a cut of 15 s, `PUBLISH` took 12 s more to resume, because TCP had doubled its wait each time. Links for messages and events now have `TCP_USER_TIMEOUT` at 3 s and a keep-alive,
at both ends. Replication's links do not: a follower that applies a huge value may take nothing for longer, and replication already gives up on a silent link by its own timer.
