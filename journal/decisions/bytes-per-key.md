# Bytes per key: one allocation, no expiry index, shared field names

**Keys, memory and commands:** Use one allocation a key, and no index of expiry.

## The problem

The goals were 145 bytes for a 20-byte key with a 100-byte value, 150 with a deadline, and 235 for a hash of ten small fields,
also after churn. jemalloc's classes there are 128, 160, 192 and 224 bytes, so a single byte too many costs 32.

## Results

The growth of a primary's resident heap, from `bench/compare 'bytes-*'`: one run each, a million keys in 16,384 slots. Churn gives
half of the keys other sizes, then deletes those and adds as many new ones.

| Fresh / after churn | Quorate | Valkey 9.1 | Redis 8.8 | Quorate's `used_memory` |
| --- | --- | --- | --- | --- |
| String | 146 / 167 | 185 / 239 | 184 / 237 | 140 / 140 |
| The same, 5 million keys | 143 / 151 | | | |
| With a deadline | 146 / 169 | 217 / 264 | 216 / 269 | 140 / 140 |
| Hash | 183 / 200 | 296 / 364 | 288 / 350 | 172 |

Strings missed the goal after churn, and by a byte when a million keys share the node's buffers. Those figures and the
section on the allocator are from before small blocks left jemalloc for [a heap that moves keys](heap-that-moves-keys.md).

## Decisions

**An item is one allocation with a 3-byte header.** A deadline takes five bytes, counted from 2026, or eight outside those 34
years. So the typical key fills the 128-byte class exactly with one.

**Expiry has no index.** By arithmetic, a heap or tree costs 12 bytes a key or more, and a write for each `SET EX`. Instead a bit in
the table marks the items that can expire, and each slot keeps a lower bound of its deadlines. A sweep skips slots whose bound is
ahead, and waits from 20 ms down to 312 µs between steps of 128 keys, according to how many were due. It removes a key in 195 ns.
The price is that where few keys are due, they linger: the slowest pace looks at 6,400 keys a second. No command shows them, but
`DBSIZE` counts them.

**Common field names are stored once** (4eeaae5; its parent spells them out). A plain packed hash took 236 bytes by the node's own
count and 242 resident, because its 204 bytes round up to 224. Sharing a size byte between name and value, and dropping the count,
would reach 193: a byte short. Now a name that has been stored 64 times gets a one-byte code, and the hash takes 172. Codes stay
inside the process, so making and loading a snapshot of such hashes costs up to a third more. Reads and updates were no slower.
Creating a hash was at first 55% slower, until the search for repeated names used the arguments and not the packed bytes. There
are 191 codes, and none is given back: a process whose names keep changing ends up with the plain layout.

## The allocator

| Setting | Why |
| --- | --- |
| `oversize_threshold:0`, `background_thread` | Freeing in steps of 512 still paused for 9 to 168 ms, whenever jemalloc returned a merged run to the kernel. The background thread alone did not help, because runs over the threshold are returned at once. With both, the longest step is 1 to 3 ms. They also replaced code that freed huge strings page by page |
| `slab_sizes` | One-page slabs cost 2 to 3 bytes a key in records: 144.0 against 141.8 |
| `dirty_decay_ms:1000` | Three seconds after loading, freed buffers still added about 28 bytes a key |

Tried and rejected:

- **Huge pages** (`thp:always`): reads went from 285 to 227 ns, but first touches paused for 9 to 20 ms.
- **A smaller thread cache.** Much of the loss after churn is slabs pinned by blocks in that cache. With 20 blocks a class in place of
  200, churn left 158 bytes a key, and with no cache 152. But mass deletion was about a third slower, on a busy machine, to save about
  11 MB a node.

## Pauses

p99.9 in milliseconds, at 11,000 operations a second with two replicas, from
`bench/compare tail-quiet tail-growth tail-expiry tail-delete --alone --seconds 4 --keys 500000`:

| | Run 1 | Run 2 | Run 3 | Median |
| --- | --- | --- | --- | --- |
| Quiet | 4.5 | 1.7 | 2.0 | 2.0 |
| A table growing | 1.8 | 2.0 | 2.1 | 2.0 |
| 500,000 keys expiring together | 4.0 | 3.7 | 5.1 | 4.0 |
| Deleting a hash of 2 million fields | 2.2 | 3.8 | 8.8 | 3.8 |

The goal was twice the quiet figure. Growth meets it. The other two sit on the line, and the runs vary too much to say on which side.
