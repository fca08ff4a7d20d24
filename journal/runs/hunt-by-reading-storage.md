# A hunt by reading: storage, and the tools that move data

The simulator runs neither real files nor the tools. So what had changed there since 56c292e was read by a model tester that had not
written it: the log's writer, reader and rings, the file path of io_uring, snapshots and repair in the keyspace, `recover`,
`backup`, `restore`, `reshard`, `migrate` and `src/rdb`. The streams, loop, TLS, HTTP and resolver in `src/net` got one quick reading, with
no finding. Redis's formats were checked against real servers, and not against their documents. The machine was busy throughout.

## Found

Each has a test that failed before its fix. All are in the tools, and none in storage.

| Do this | What happened | Now |
| --- | --- | --- |
| `migrate` out of Quorate while a shard is down | That shard was left out, and it printed "The two sides match" | It refuses to start |
| `restore --replace` while a shard is down | It emptied three of the four healthy shards, and then failed | It refuses first |
| `restore --shard N` while another shard is down | N's functions were not restored, with no error | They are |
| Move a slot on Redis in the last second of `--follow`, or leave a move open | Exit 0, without the keys written at the slot's new node | Each primary is asked for its own slots at the end |
| Restart Redis just before the cut-over | Exit 0, with the old data | A new process gets a new feed |
| `COPY ... DB 3` on the source | Exit 0, without that key | The databases are checked again at the end |
| Delete a library on only one of the source's shards | Exit 0, and the other shard's library was gone too | Libraries are compared at the end |
| Give the target an eviction policy | Nothing would have noticed keys that it evicted after the comparison | Refused, at the start and at the end |
| `recover` after a power cut that came just after a take-over | It waited out its 120 s, although a second try works at once | It says so at once |
| `recover --shard 77`, which does not exist | "Nothing needs recovery", and exit 0 | An error |

The first three have one cause, and reading missed it. Some clients refuse a map with a hole, so `CLUSTER SLOTS` names another
shard's primary for a shard that is down. The tools took that for the owner. A restore's plan gave it away, by showing
"3276 of 6553" slots for a shard that had 3,276. They now ask `CLUSTER SHARDS`. `backup` was safe, since it checks each
node's own list of slots.

The next five are losses that no stream of changes shows. The restart was the subtlest: the old feed's offset was ahead of
the new server's, so there seemed to be nothing to read, and the dead connection went unnoticed for 100 ms.

For eviction, counting `evicted_keys` would have let a cache keep its policy. But the count is lost in a failover, and the
bad news would come only after the writes had been stopped. A refusal is simpler and comes first.

## Assumptions about Linux

| Assumed | Source | Verdict |
| --- | --- | --- |
| `RWF_DSYNC` makes that write durable, and `O_DIRECT` alone does not | readv(2), open(2) | Holds. The thread's direct writes are followed by `fdatasync` |
| An overwrite needs no journal commit | The kernel's commit "iomap: Use FUA for pure data O_DSYNC DIO writes" | Holds for written extents, which is why zeros are written and not allocated. Otherwise it is slower, and still durable |
| A failed or short direct write can be repeated | write(2): the range is then inconsistent | Holds. The repeat starts at the same sector, from memory |
| Rewriting a sector keeps its acknowledged bytes | No page promises it | It rests on the disk leaving each sector old or new. Both hold the same bytes there. A disk that garbles a sector at a power cut can lose its last few blocks, which looks like a torn tail; the other copies cover that |
| A killed run's write may land after the next run starts | io_uring cannot cancel a disk write that has begun | Harmless. The next run writes a new segment, whose start cuts the old one short, and the late write repeats the earlier bytes |
| A cached read may overlap a direct write | The kernel's reports of "Page cache invalidation failure on direct I/O" | Only reading back for a replica does it. A stale page fails its checksum, and a failed sync is repeated |
| A new segment's name needs its own sync | fsync(2) | It gets one before its first block counts |
| `MADV_COLLAPSE` keeps the ring's contents | The kernel's commits that add it, also for tmpfs | Holds, and its failure costs only speed |

## Tried, with nothing found

- A lone node on ext4 in a loop device, under writes of 10 B to 400 KB, was killed 12 times with io_uring and 12 with epoll.
  Two times in three its disk was replaced by a copy of the device, without the page cache, and its ring was removed.
  No acknowledged write was lost. This tests names, extents and the journal, but not a disk's own cache.
- `--follow` under 5,400 random commands of about 40 kinds, mostly on large keys, then `--compare`: into Quorate, out of it, and
  out of it with the writes through a gateway, each with Redis 7.0 and 8.8 and Valkey 9.1.
- `--follow` through reshards of the target, hand-overs of the source, and restarts of a whole shard on either side.
- Overruled data is still set aside after its shard was retired, the cluster restarted, its nodes were forgotten, or a second recovery.
- A backup and a full copy end, with the right data, while a large hash and list are renamed and copied. After 4,000
  copies of a 1 MB hash, nodes with 3 GB of address space start again.
- A full cluster makes `status` exit with 3, and `reshard` and `restore` refuse before they change anything.

A full ext4 disk was not tried, because the test fixture may not mount a loop device. The tests fill a tmpfs, which takes no direct writes.

## Tests that had lost strictness

With `ack-after disk` as the default, the tests that kill every node no longer need the ring for any acknowledged write.
Three drills and the compaction test now also run with `memory`. The torn-tail test had changed from a file that is cut
short to a flipped bit, and now both are tested.

## Left

- The verb `RESHARD` checks no sizes; only `quorate reshard` does. The node that answers it does not know the other shards' sizes.
- A stock client that scans every primary in `CLUSTER SLOTS` can miss a shard that is down, for the reason above.
- The ring of a node whose folder was wiped stays until the machine restarts, since no node may remove another's.
- Nodes that share a machine warn for a second or two after `create` that their `maxmemory` differs.
