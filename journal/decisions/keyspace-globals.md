# The keyspace's heap stays a thread-local global

**Keys, memory and commands:** Keep that heap thread-local.

The heap, its count of bytes and the table of common field names belong to the thread, not to a `Keyspace`. That hides a dependency: two keyspaces on a
thread share one count, which tests have to allow for. The question was whether they could become members at no cost.

Every container that allocates would have to carry a pointer to its heap, because destructors and the standard containers take no argument. That was
tried in outline: a pointer in `Allocator` and in `Object`, and the heap reached through a pointer. The hash tables, which would need one too, were left as they were.

| Bytes for a key with | Now | With the pointers |
| --- | --- | --- |
| A set of 3 | 138 | 154 |
| A list of 3 | 154 | 170 |
| A sorted set of 3 | 170 | 170 |
| A stream of 1 | 282 | 298 |
| A hash with a field of 300 bytes | 522 | 538 |

In `tests/speed/keyspace_speed 1000000 91`, the medians of five alternating runs went from 156 to 184 ns for an insert, and from 113 to 131 for an
overwrite. The machine was busy (load 29 on 32 cores), and an overwrite allocates nothing, so that shows only that it is no faster.

So it costs up to 12% more memory for small collections, and a parameter in 27 files, to serve a second keyspace that a node never keeps for long. The
globals stay. The trial was not committed.
