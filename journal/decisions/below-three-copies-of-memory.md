# Two ways below three plain copies in memory

**Keys, memory and commands:** Two ways below three plain copies in memory.

With [the budget](memory-budget.md), a GB of data needs 4.7 GB of memory. Half of Valkey's bill would be 3.5, which no budget reaches. Two throw-away prototypes measure what would.
Each ran three times, alternating with the ordinary code, on three cores of a very busy machine. Every answer was checked. Neither is in the product.

## Values compressed with a trained dictionary

`prototypes/dictionary-values.patch` compresses strings with Zstandard at level 3, and a dictionary of 64 KiB that was trained on 9,000 other records. The JSON is made up, with random ids, times, places and names, and optional fields.

| Record, with its key | Memory, plain | Compressed | Memory to buy for a GB |
| --- | --- | --- | --- |
| A position of 205 bytes | 233 | 129 | 4.3 GB, then 2.4 |
| A fare hold of 302 | 328 | 140 | 4.1, then 1.7 |
| A trip of 888 | 940 | 344 | 4.0, then 1.5 |

| | Plain | Compressed |
| --- | --- | --- |
| The primary's µs for a pipelined `GET` | 0.8 to 1.5 | 1.5 to 2.1 |
| For a pipelined `SET` | 1.9 to 2.4 | 5.6 to 9.3 |
| Median latency of a lone `GET`, µs | 131 to 152 | 95 to 181 |
| Of a lone `SET` | 502 to 632 | 490 to 907 |
| From a kill until a write, s | 0.05 | 0.05 to 0.06 |

It saves 45 to 63%, and passes the goal. A write costs three to four times the processor time, on every copy. Those few microseconds are below what the latencies here can show, and failover does not change.
It would do nothing for `quorate bench`'s own records, whose trips are hashes that already share their fields' names. A product would have to replicate dictionaries, keep every one that a value still uses, move them with slots and into backups,
and expand a value before `APPEND` or `SETRANGE`, which the prototype gets wrong.

## A third copy that is only on disk

With `prototypes/disk-only-copy.patch`, one replica logs and acknowledges the stream, applies none of it, and never stands. The shard had 0.2 GB and 11,000 operations a second.

| | Ordinary | Only on disk |
| --- | --- | --- |
| The three copies' memory, MB | 257, 243, 243 | 257, 243, 13 |
| Median latency of a write, ms | 5.7, 17.7, 9.6 | 9.2, 4.2, 2.3 |
| Write outage when the primary is killed, ms | 35, 25, 98 | 77, 44, 65 |
| Loading the third copy from its disk, s | 0.76 to 1.00 | 0.85 to 1.68 |

It saves a third, which gives 3.1 GB. A write waits for the same three syncs, so latency should not change; the machine's noise hides any difference, and three further runs of each ranged from 3 to 770 ms. A first failover does not change either.

The cost comes with the second fault. Until a spare has a full copy, the shard has one copy in memory, and if that dies the shard is down while the third one loads. At 4 to 8 s for each GB here, that breaks the promise of 10 s from about 2 GB on, and a shard has 17.
It also needs idle memory to load into, which takes back part of the saving. And that copy cannot compact, since a snapshot is made from memory: the prototype's log grows without end, and a product would have to send it each snapshot.

So the dictionary is the better of the two for JSON, since it saves more and weakens no promise.
