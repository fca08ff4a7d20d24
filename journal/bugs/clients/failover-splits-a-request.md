# A failover kept half of a request that changed several slots

**Found by** model testers (`commands-failover-splits-a-transaction`, `suspects-failover-splits-flushall`). A primary died while it sent a `FLUSHALL`, or a transaction that
loaded a library and wrote keys. Its successor had flushed half of the slots, or ran the new library on the old data.

**Cause.** An entry has one slot, so such a request makes several, and a copy applied each one that had arrived whole.

**Fix.** `Keyspace::end` puts two marks around the entries whenever there are several, and `Backlog::entries` yields none of them until the closing mark has arrived. A copy
that takes over cuts an unfinished group off, as it does an unfinished entry. Loading a log goes through the same function.

Both marks are entries that 0.2.0 already accepts and that change nothing, so there is no new format or protocol level. They belong to the library's slot, so that a move or a restore,
which pick entries by slot, cannot copy one mark without the other. A node of 0.2.0 that takes over can still keep half of a group. The closing mark is therefore the entry that
opens every tenure, and an upgraded copy that follows such a node does not wait for the rest. The cost is 14 bytes for each such request.

**Not kept.** One entry that holds the others would have needed a new format, and every reader of entries would have had to unwrap it.

**Test.** `WholeRequestTest` cuts the stream at every byte of three such requests. All three failed before the fix.
