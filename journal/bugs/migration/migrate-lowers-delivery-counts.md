# Delivery counts were lower after a migration

**How it showed.** A consumer read its pending entries again during `migrate --follow`. After the cut-over the count was 3 at the source and 1 at the target, so a rule such as "give up after five deliveries" would start over.
A reread between a stream's copy and its comparison also made the stream a problem, until something else changed it.

**Cause.** Redis and Valkey change the count and the time, and replicate neither. So no feed shows the change. Quorate replicates both.

| Option | Verdict |
| --- | --- |
| Copy every stream again once the source is blocked | Writes would stop for as long as the largest streams take |
| `XPENDING` on both sides | It gives an idle time, and not the time of delivery. `--compare` would then find every such stream different |
| `XINFO STREAM FULL COUNT n` on both sides, where n is the longest pending list | It is exact, and costs as much as the pending lists. Chosen for large streams. Used for all, it made a cut-over with 100,000 small streams take 3.6 to 4.0 s |
| `DUMP` at the source, against a hash of the last copy | Chosen for small streams. The same cut-over takes 0.72 to 0.77 s, where 0.2.1 took 0.06 to 0.11 s |

Those are three runs each from Valkey 9.1, over loopback on three cores of a busy machine. Every stream had one pending entry.

The command asks only about streams that had pending entries at their last copy, and about large ones, whose changes it replays. A small stream that differs is copied again. A large one gets an `XCLAIM` for each entry that differs.
`XCLAIM` drops a pending entry whose message has been deleted, and the stream is then copied again. While it follows Redis or Valkey, the comparison leaves counts and times out.

**Cost.** The source is blocked for about 6 µs longer for each such stream of its fullest shard. The last round's limit of 10 s grows by 50 µs for each, or a source with millions could never cut over.

**Tests.** `tests/migration/test_pending_lists.py` failed without the fix.
