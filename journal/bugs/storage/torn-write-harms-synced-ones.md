# A torn write took back acknowledged writes that shared its page

**Found by** a model tester, from a caveat in the journal (J3). After a power cut that garbled the sector being written, 5 of 50 acknowledged writes were gone, and nothing said so. With three copies torn alike, the shard came back by itself without them.

**Cause.** Each write of the log covered whole pages, and so repeated the end of the synced block before it. A sibling did the same at each start: the new run wrote the old run's last block again in place, in case it had never been synced.

**Fix.** No page that holds a synced block is written again. Each write ends in a padding block. A new run carries the last block into its own first segment, which is named only once that is durable, since its name hides the old one.
The format is still version 2. An empty block keeps two padding blocks apart, which its readers need.

**Cost.** Each write of the log takes at least 4 KiB of its file. The disk wrote whole pages before too, but now each is also zeroed beforehand, and the log reaches its limit sooner, so light loads compact more often. Compaction counts the padding, so the bound on disk use stands.

These figures compare 1ca9f06 with 47d1180, which has all the fixes up to then, so not all of the difference is this one's. They are medians of three alternating runs, with the range. One shard of three copies ran on one idle 32-core machine,
under `quorate bench --keys 50000 --connections 100`.

| | 1ca9f06 | 47d1180 |
| --- | --- | --- |
| A write's p50 at 11,000 operations a second, ms | 1.06 (0.99 to 1.15) | 1.15 (1.02 to 1.18) |
| Its p99, ms | 1.82 (1.63 to 1.97) | 2.43 (2.00 to 2.50) |
| The three folders after 17 s of that, MB | 104 | 335 |
| Flat out, thousands of operations a second | 78 (60 to 79) | 79 (64 to 81) |

**Tests.** `StoreTest.NoWriteTouchesAPageThatHoldsSyncedRecords` garbles every page that a write changed, and `ARunWritesToNoFileOfAnEarlierOne` covers the sibling. The simulator's power cuts now garble sectors that were being written.
Three older tests found the last record by the file's last byte that is not zero. That is now padding, so they look for the record itself.

The model tester's script garbles the sector of the last acknowledged write, which no later write touches any more. That is damage and no tear: it costs that one write, and is named once a later block has called it synced. As written, the script proves nothing either way: it cuts the power after 0.3 s, which can be before that block,
and it accepts the word "damaged" anywhere in the report. With a wait of a second, and a search for the report itself, the damage was named with one copy and with three.

**Not taken.** Writing the open page to two places in turn needs no padding, but the readers would have to choose between overlapping blocks, one of them while it is being written.
