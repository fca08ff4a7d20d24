# One large value stopped a standby for good

A model tester found it. After one `SET` of 400 MiB, the standby reconnected 79 times and never confirmed another write, and each try stalled the source.

## Cause

The source is silent while it prepares the entry. The reader gave up after 700 ms, and the work began again.

## Fix

A node sends its greeting by itself, and a reader doubles its patience each time that a node which has greeted it falls silent, until it has caught up. In the tester's script the write is then confirmed after 10 s. The source still stalls while it copies the entry, which was twice and for 3 s in all. Sending entries in pieces would avoid that, but readers of 0.3.0 could not take them. The cost is that a second frozen primary in a row is noticed later.

## Tests

See `FeedReader.OutwaitsANodeThatNeedsLongForOneEntry`.
