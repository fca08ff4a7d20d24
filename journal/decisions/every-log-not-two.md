# After a power loss, hear every copy

**Storage and restarts:** Hear every copy after a power loss.

## Problem

S14 let a synced log take over if it was the later of two. That outvotes one older folder. The outside check put older
folders on two nodes of a stopped shard and started those first: the shard served old data, and rebuilt the intact third
copy from it. An in-sync copy had survived, so promise 1 was broken. For a while this was only documented.

The model had never been given two older folders. With `MANY_OLD` it finds the loss in 219,000 states
(`DRAFT_S14_ANY_TWO`), and the story `two_older_logs_come_back_first` shows it in the real code.

## Options

Two older folders and a slow third machine look exactly like two intact folders and a dead third machine. No rule can serve
the second case and refuse the first from the logs alone.

| Option | Verdict |
| --- | --- |
| Wait some minutes for the third, then go on with two | The promise would rest on a clock |
| Note each log's inode and birth time, and distrust a file that was copied | Catches `cp` and `rsync`, not a disk or VM snapshot, which is the usual way to get an older folder |
| Have voters store each shard's position now and then | Narrows the loss to the last interval, and adds a ballot's traffic to a healthy cluster |
| Wait for word of every in-sync copy, and take the latest log | Chosen. Sound for any number of older or empty folders: 2.6 million states, no loss |

Two synced logs are still required, so that one older folder beside two empty ones is refused rather than served.

## What counts as word

A restarted node speaks for itself once it has read its disk. An emptied folder has a new id, so nobody can speak for the old
one. The nearest thing is another node at its address, but addresses get shuffled in just such a restart, and a neighbour that
moved there says nothing of the folder. So only a node in its first run counts.

At first that was read from the entry's version, as "its first life". But answering a FAIL begins another life, so one pause of
the new node kept the shard down for good: 3 seeds in 586,360. It erred the other way too, since a node that has lost its map
file counts its lives from one again.

| How to show a first run | Verdict |
| --- | --- |
| A new field in the entry | Changes the map's file format and the bus |
| A range of lives kept for first runs | A restarted node of an earlier release would pass for new |
| A message from the new node | Works, but needs repeats, and memory in each receiver |
| The run that makes the id takes its own id from a hash of it | Chosen. Only one run ever makes an id, and every entry names its run already |

A node that made its id and died before it first saved a map used to count, and no longer does.

## Cost

A shard that lost power on all copies, and then one machine for good, now needs `quorate recover` where it used to come back.
Kills and clean stops are untouched, because a ring or a shutdown mark proves a log alone. In 12,000 simulator seeds, 20 more
needed the operator. Each had an emptied folder, whose node had moved or was no longer in its first life. In 16
of the 20 the operator was there already, for a lost roll. The simulator's rule for when a shard may stay down was changed to match.
