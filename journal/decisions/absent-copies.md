# Keeping the log for an absent copy, and when to replace it

**Storage and restarts:** Keep the log for a copy that is away.

## The problem

In release 0.2.1, a node of 0.5 GB that was away for six minutes loaded its disk, discarded that, and took a full copy. The backlog lasted 340 s, and compaction ignored absent copies. Arithmetic gave 22 full copies among a rack's 77 nodes of 17 GB after
fifteen minutes. Beside a spare, a planned stop of 8 s caused a full copy. After a common restart, all three copies compacted together.

## The log

| Option | Why not, or why |
| --- | --- |
| A larger backlog | It takes memory, and a new primary has none |
| No compaction while a copy is away | The next restart would replay all of that log, and giving it up would take a whole compaction, just when the disk is short |
| Only the primary keeps old segments | A hand-over loses them |
| Every copy keeps old segments | Chosen. Giving them up is a few unlinks |

The copies need not know where the absent one stopped. A snapshot's start precedes its publication by the time that it takes, so "remove nothing while a copy is away" is enough.
The first version dropped the old log at a restart, since nothing indexed it. The index is one span a megabyte, so it now rides in the snapshot's first piece.
Reading earlier runs' segments exposed a fault in the reader, which went on past the point where a newer segment replaces an older one.

The old limit on a catch-up was the data's size. A shard of 0.5 GB misses 0.7 GB in fifteen minutes, so the limit is now at least 1 GB, unless the shard refuses writes.

`bench/large-shard --gigabytes 0.5 away:900`, once, on four busy cores: the other copies compacted and changed roles, and each held 3.0 GB of log. The node fetched 0.68 GB and was in sync after 8.5 s, with no error.
Three seconds later the logs were 0.18 GB.

## Not loading in vain

A node cannot simply drop its files, since they may hold committed writes that the primary lacks (R4). Only the log can tell. Reading the log first at every start would read it twice, so a node asks the primary while it loads, and skims only on a clear answer.
A replaced node of 0.5 GB was done in about 0.2 s, for 1.3 s or more. The skim ends in the state that an interrupted full copy leaves, so no rule is new, and Spin's models were not extended. `R4_skim` breaks its check.
A sweep of 500 seeds with slow loads had 296 skims, 14 more that were given up, and no failure. A model tester then found that an order to reread was lost if it came just after a skim. It now waits.

## Wait or replace

Starting a spare at once ends soonest, but costs a full copy for every restart. An absence is likely to last about as long again, so a shard waits for as long as a full copy would take beyond a load.
That is put at 7 s a GB, from a copy that is not urgent at 0.125 GB/s and a load at 1 GB/s. The rate is an assumption, and the cluster does not measure it. A planned stop doubles the wait.

Two joiners used to be told apart by their ids. Comparing their progress would need it gossiped, so they race instead, and only one that has not begun is sent away. The loser's work is wasted either way.

## Compacting in turn

A random factor on the log's size did nothing where the timer decided. A random factor on the timer would make overlaps rarer, but 190 s in 45 minutes still meet often. So the primary gives out turns, in one field each way on the links that it has.
The copies of different shards on one disk can still meet.
