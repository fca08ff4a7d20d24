# A small hash whose values grew crashed every copy

**Found by** a model tester (`commands-grown-hash-kills-shard`). `HSET` of 100 short fields, and then of 200 bytes to each, made every copy die at its next snapshot,
`DUMP`, `COPY` or `RENAME`, and again after each restart.

**Cause.** A packed hash was checked for room only when it gained a field. Overwrites took it to 40 KB, and `SpelledHash` wrote that into a stack array of 16 KiB.

**Fix.** All growth of a packed hash goes through `splice_packed`, which refuses to pass 8 KiB, and the hash then takes its large form. `SpelledHash::add` checks its end in release builds too.
Logs and snapshots that hold such a hash open, because they are applied by the same code. Sets, sorted sets, lists and strings have no overwrite that changes a packed size unchecked.
The cost is that such hashes take the large form's memory. A node of 0.2.0 still dies of such a hash until it is upgraded.

**Tests.** `GrowthTest` takes each type across its thresholds by inserts, overwrites and deletions, and after each through a snapshot, a repair, `DUMP`, `COPY`, `RENAME` and an undo.
Its `HashValues` case ended with a segmentation fault before the fix, and the other types passed. `OldHashTest` loads an oversized hash as 0.2.0 saved it.
