# The keyspace's table: linear hashing over one-line buckets, with prefetching

**Keys, memory and commands:** Use linear hashing over buckets of one cache line.

## The problem

A 20-byte key with a 100-byte value may cost 145 bytes, and the item alone takes 128. No step may pause the data thread
for much over a millisecond, though one slot can hold 200 MB and one key as much. Snapshots and `SCAN` need a cursor that
survives writes. And on the test machine a lookup in a large shard is almost all cache and TLB misses, at 250 ns or more each.

## Options

Three tables held the same items, one table a slot: 8 million keys in 91 slots, on a quiet 32-core AMD EPYC virtual machine.
Times are medians of three runs. A step is 32 operations. The comparison is `tests/speed/table_speed.cpp` in 5267113, and was
removed in 4eeaae5.

| Table | Resident bytes a key | Insert | Longest step | Find | Find, prefetched |
| --- | --- | --- | --- | --- | --- |
| `std::unordered_set` (chained) | 155-165 | 1,605 ns | 30-62 ms | 507 ns | no way to |
| `absl::flat_hash_set` | 141-152 | 721 ns | 15-21 ms | 271 ns | 214 ns |
| Linear hashing | 142-143 | 619 ns | 0.5-0.8 ms | 300 ns | 153 ns |

Abseil's table finds a lone key a tenth faster. But it doubles in one go, so its pause grows with the slot, its memory swings
across the limit, it has no stable cursor, and it can prefetch its own memory but not the item.

## The choice

Linear hashing: the table splits or merges one bucket at a time. A bucket is 64 bytes, with nine 48-bit pointers and a byte of
hash for each. At seven items a bucket that is 11 bytes an item at every size. A cursor counts from the high bit down, as Redis's
does, and masks by each bucket's own depth. Large hashes, sets and sorted sets use the same table.

## Prefetching

The whole keyspace, on the same data (`keyspace_speed 8000000 91`, batches of 32):

| | No prefetch | Prefetched |
| --- | --- | --- |
| Read a string | 660 ns | 189 ns |
| Overwrite one, recording the effect | 752 ns | 319 ns |

A replica applies such a write in 278 ns. A snapshot costs 120 ns a key to make and 241 ns to load, which would be 1.4 s and
2.9 s, on different nodes, for 12 million keys.

- **The first version gained nothing from prefetching**: 985 ns with it and 773 ns without, on a busy machine. The disassembly had
  no prefetch instruction in the lookup. GCC 12 judges a function that only prefetches to have no effect, and deletes the call.
  `base/prefetch.h` adds an empty `asm volatile`.
- A split reads the keys of about 14 items. Prefetching them one split ahead helps only where inserts stay in one slot, as
  in a snapshot. Together with larger slabs, it took loading from 276 to 241 ns a key.
- A third stage of prefetching follows overflow buckets and fetches the rest of a value. One run on a busy machine showed 334
  against 232 ns. On the quiet one it was 215 against 189 ns, within the range of the runs. It stays for values of several lines.
- Copying a table in cursor order into one with the same hash secret makes long chains at first: a 5 ms step at 2 million
  fields. Each process has its own secret, so only `COPY` and the like meet it, and they take longer than that anyway.

## Later changes

- **Large hashes had no prefetch for their fields**, though sets and sorted sets did, and nobody had profiled that row. One
  lookup was 52% of all time in `hset-large`. Commands and replicas now share one `Prefetcher`, which follows up to three fields of
  a command. With an overwrite in place, the row went from 265,000 (248-276) to 389,000 (385-476) operations per CPU-second.
- With the field's line prefetched, `memcmp` was still 11%: it reads 32 bytes at once, and so touches the next line. Short keys
  are now compared a word at a time.
- Splitting was a third of the time of replaying new keys, since it read every key of the bucket to hash it again. Pointers are
  aligned to 16 bytes, so three of their bits now hold the next bits of the hash, and only every third split reads keys. A merge
  finds the earlier bits in the buckets' indexes. Its gain was not timed apart.
