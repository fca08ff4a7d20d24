# Damage to the log was not named, and what lay behind it was deleted

**Found by** a model tester (fault 7). One flipped bit in a lone copy's log left 100 of 1,000 keys. No message said so, `recover` promised that synced writes were kept, and the next compaction deleted the other 900.

**Cause.** The reader knew that it had met a gap, but passed on only that the log proves nothing.

**Fix,** taken from the draft of 0.3.0. Loading names the file, the offset and the size of the loss, for the log and the snapshot. It keeps the files as hard links in `damaged-N/`, beside a report. Status raises a problem from that report, so it outlives restarts, and `recover` quotes it.
The links keep disk space until an operator removes them.

Skipping the bad block was rejected, since effects build on each other, and the result would be a state that the shard never had.

**Tests.** `tests/cluster/test_damage.py` fails on 1ca9f06, and the model tester's script now passes. The simulator checks the other direction: no crash or power cut may make a node report damage.

The test first asked for `recover` before the node had published the problem, a moment after loading. It now waits for status to show it, and the report's promise names damage as an exception in any case.

The drills count any problem as a cluster that has not healed, so `cold-start-damaged` then failed whenever the alarm came before its last look. They now remove the files as an operator would, but only from folders that they spoiled themselves.

A second model tester found that the first fix ended a node whose disk was full too, since it set the files aside while loading. That is now the first step of the log's first write, which waits for room as any write does
(`StoreTest.DamageThatCannotBeSetAsideYetHoldsUpTheLog`). The same model tester found that padding had moved two older tests' records into separate segments, so that they no longer tore a block behind a sound one. They do again.
