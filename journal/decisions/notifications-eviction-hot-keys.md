# Notifications, eviction, hot keys and HyperLogLog

**Keys, memory and commands:** Derive notifications from effects, and evict only named keys.

Four features that a firm moving from Redis expects. Each had to keep the promises, and cost nothing while unused.

## Notifications come from effects

Redis calls its notifier from each command. Here every change already passes through one place as an effect, so one file maps a command and an
effect to an event. No handler changed, and a new command cannot forget to notify. The price is that a command which changes nothing has no event.

A test sends random requests to a real server and compares the events. It found the pops that empty a list, which record only a deletion. Valkey's own
suite then found that `new` and implicit consumers were missing, and that RESP2 subscriptions went unconfirmed with replies off.

Events stay on their node, as in Redis Cluster. Sending them through the hubs would have let one subscription hear the cluster, but clients written
for Redis subscribe on every node and would hear each event hundreds of times. The gateway subscribes everywhere on its client's behalf, on replicas too,
because overdue keys expire in a new primary's first moments.

The expiry sweep slows down when few keys are due, which would leave a fare hold unreported for minutes. While someone listens, it runs at its top rate.

Steps of 2,048 keys in place of 128, taken a sixteenth as often, were tried, since each step that deletes costs a round of replication. In three runs of `expiry-notice` on a very busy machine, the
median delay fell from 25 to 13 ms, and CPU from 12 to 9% of a core. They were not kept. By the sweep's cost for each key, such a step would hold up all clients for about half a millisecond,
a tenth of the time. That would show in their p99, which matters more.

## Eviction samples, and lends room while it searches

An index of deadlines, or a clock in each item, would cost every key memory for a feature that is off by default. So it samples with the sweep's cursor,
and takes the quarter of 32 candidates that expire soonest. With one lifetime for all keys, that is oldest first.

Sampling fails when the cache is a few large keys among millions. Giving up would fail a fare hold with `OOM`; searching on would stall the shard. So each write
pays for about a millisecond of search and then goes ahead, up to 16 MB over the limit, and only a whole fruitless lap brings `OOM`. A large value is freed in steps,
so those are taken before another key goes.

`ONCE` around `DEL` on a full shard first had a reserve above `maxmemory`. A test that lowered `maxmemory` showed that it must not depend on how far over the limit
the shard is. The reserve now counts the tokens themselves.

## Hot keys are samples in a ring

A sketch such as Space-Saving needs decay, and a second one for slots. A ring of the last 8,192 samples gives keys, slots, reads and writes from one structure, with a
sharp window, and all the work falls on whoever asks: 1.4 to 1.8 ms a report. The gap between samples adapts to give about 1,000 a second. By `perf` on a primary,
sampling took 0.08% of its time at 11,000 ops/s and 0.07% at a million, plus a decrement for each request.

## HyperLogLog writes no cache

Redis's `PFCOUNT` stores its result in the string. Here that would make a read a replicated write, which a replica cannot serve. Counts are remembered in the process
instead, under a keyed hash of the string. A sparse sketch changes by a new splice effect, or each `PFADD` would replicate up to 3 KB. `PFMERGE` first rewrote all 12 KB,
and ran at 0.42 times Redis; with only the changed blocks, and vectors for unpacking, it is about level.

## Measured

`bench/compare ROW --keys 200000`, on a busy machine (load 30 on 32 cores), medians of three. Thousands of operations per CPU-second of three copies. Quorate synced
each write to disk; the peers replicated asynchronously and kept no files.

| Row | Quorate | Valkey 9.1 | Redis 8.8 |
| --- | --- | --- | --- |
| `notified-set` | 382 | 128 | 194 |
| `evicting-set` | 332 | 49 | 55 |
| `sketches-add-small`, `-large` | 495, 509 | 306, 478 | 397, 493 |
| `sketches-count-small`, `-large` | 423, 204 | 281, 55 | 361, 125 |
| `sketches-union-small`, `-large` | 84, 125 | 6.5, 77 | 6.5, 133 |

`expiry-notice`, one run: 2,000 keys expire among a million that last a day. Quorate reported them a median of 16 ms late and 113 ms at worst, using 10% of a core over
its three copies. In 20 s, each peer had reported under 1% of them, using 1 to 4%.
