# Why simulated clusters stayed down

## Problem

A sweep of 1,194,400 small seeds and 460 at 540 nodes lost no write, but in 26 of them the cluster did not recover where
the design says that it can. Seven of those seeds had been written down. They, and three found since, came to seven
causes. Each has a story in `tests/sim/stories/recovery_test.cpp` that fails without its fix, except the last, whose fix is in
replication. The other 19 seeds were not kept, so it is not known that they had the same causes.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 3211863, 4533842 | A roll of three kept a node's seat and moved it to the node's newest run, though that run had not saved its id (a full disk, or a kill within a millisecond). The folder then looked rolled back. One really older folder made two, and S13 refused | The seat stays with the old run until the new one can vote |
| 3928099, 4219367 | A restarted node's take-over was accepted, but no one learned of it. Sixteen more restarts pushed that copy out of the node's list of earlier copies, and a later ballot then confirmed a record that no disk could answer for | A copy marks its log before any claim that puts it into a record, and marked copies are dropped last |
| 18005, and probably 19008 | After a renewal was cut short, each of 180 voters returned the accepted roll, in about five datagrams. The driver reassembled 32 messages at a time, so each round of asking completed about a dozen | The reassembler is bounded by pieces (4,096) and not by messages |
| 18005 | Meanwhile the next rank grew impatient every 0.7 s and sealed the roll afresh: 41 rounds in all | A driver that is still gaining answers says so, and the others wait |
| 899, with an experimental patch | A steward with old news took a dead id for alive. It forgot the new node at that address, and gave the dead id one of five seats that a cold start needs all of | See below |
| 105013556, 140002134 | Two synced logs deferred to a later third, whose folder was then emptied | A replaced node's log no longer counts |
| 4813769 | A joining copy had the same window as the primary, so once behind it never caught up | A joiner can outrun the stream |

Seeds 18005 and 19008 pass now, but any change sends a seed down another path, so that shows little. The stories do: one
of them restarts 150 voters in the middle of a renewal.

The next sweep, of 586,360 small seeds in four mixes and 359 at 540 nodes, kept every failure. There were five.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 21206463, 21208206, 322304432 | An empty node at a lost copy's address stopped counting as word of that copy once it had answered a FAIL | [Its first run counts](../decisions/every-log-not-two.md), whatever it has been through |
| 222601787 | The steward sent a replica to another shard, to get one from a better rack back. A spare filled the gap first, so the other shard saw no one in need and freed the newcomer. That became the spare, and so on for ever, with two full copies each time | A shard with a copy too many frees one that would untangle another shard, and spares are tried before any swap |
| 221402248 | A stale read, and [a mistake in the check](../decisions/simulator.md) | |

The loop showed in one seed only because the shard was at full strength for a moment in each turn, which satisfied the check.
A new check, that healing comes to rest, found it in 3 seeds of 4,000.

The first fix made another loop, in about one seed of 10,000: the newcomer suited a third shard, was freed for it, and was taken back by its
own. Whole clusters find such layouts too slowly, so `Healing.ComesToRestFromAnyLayout` drives the planner alone, from random layouts of 2 to
4 copies with spares and gaps.

| Planner | Layouts that never came to rest |
| --- | --- |
| At first (f16cd75) | 985 of 20,000 |
| Frees a copy that would untangle another shard (3fc8cee) | 786 of 20,000 |
| A gap comes before a tangle, and nothing is swapped while any shard is short | 10 of 300,000 |
| Nor if the spare that would fill the gap is worse than the replica that leaves | 0 of 1,000,000 |

One more turned up in the next 226,000 seeds (33046137). A node's discard met a full disk, so its empty snapshot was to be tried again in 2 s.
Meanwhile it formed a new shard and staged a move. It ran no command, since its copy was not on disk, but it lost power. A shard with a staged move
is not formed again, and no disk could answer for this one. A primary now stages nothing until its copy is on disk. Forming such a shard again once its source
has given up was the other way, but that changes what "has nothing to lose" means in five places.

In seed 174204134 a renewal was accepted, and then two of three voters restarted over 64 times before it was chosen. Their folders no longer
listed the runs that it seated, so they looked rolled back. A folder now lists 1,024 runs. That only moves the limit, but keeping the runs of an
accepted renewal would not help a seat that never saw the claim.

Each sweep after that tested the fix of the one before.

| Commit | Small seeds | At 540 nodes | Failed |
| --- | --- | --- | --- |
| 9d30a37 | 1,546,560 | 1,329 | 174204134 |
| 7dce1f4 | 1,135,760 | | 92301499, in which `RECOVER` lost writes made with `WAITAOF`; and 192201658 and 390600371, which are [open](targets-at-56c292e.md#the-last-sweep-of-the-simulator) |
| 9e18054 | 1,121,780 | 1,077 | None |

The loss showed once in some four million seeds, and about 100 recoveries of real processes never met it. So a clean million does not show that
such faults are gone.

## Choices

**Earlier copies.** A longer list only needs a longer crash loop. Ids that follow from one another would fit any number of
restarts in one entry, but a rolled-back folder would then make an id that had been used, and pass for that copy. The mark
costs one more sync in a take-over from disk. The list is still bounded: it now takes 15 restarts in a row that each win a
majority's votes and die before their claim is seen.

**Slow renewals.** Waiting twice as long after each failed round would also end the duel. But rounds pile up during an outage, so the wait
would be longest just when the cluster can recover. Progress is the better signal, and a driver that cannot hear makes none.

**Dead ids.** Two things were wrong. The steward judged from gossip which of two ids at one address was the live one; the
node that owns the address knows, so it does the forgetting now. And a renewal seated whoever the driver's map called alive. Requiring every
newcomer to answer the pre-vote would stall a large roll under packet loss, so only as many must answer as the new roll's cold start needs:
all of them for a small roll, and none beyond a majority when 25 of 180 seats change.

With that mended, a shard whose missing node is forgotten no longer waits 5 s for it.

## Old news as evidence

Seed 200006009 was a stale read. Synced logs may take over only when every in-sync copy is accounted for, and a tombstone
counted. Two rolled-back folders held the third node's tombstone from before it came back.

Comparing versions would have stopped that seed, but not its kind: maps are rolled back together with the logs, and gossip
spreads them to nodes that were not. So a copy is accounted for only by a run that has itself spoken to the node that stands. An empty node
at a member's address would meet that node only by chance in a large cluster, so it probes the record's other members.

## A side that cannot reach the voters

No FAIL can be declared without a majority, so a cut-off minority's map showed nothing wrong and STATUS said `ok`. So did
a cluster that had lost its roll.

| Option | Verdict |
| --- | --- |
| Note when each voter was last heard | A node hears from two random others a second, so at 180 seats this takes minutes |
| Report a suspicion that gets no verdict | Voters that can reach the suspect say nothing, so one bad link looks the same |
| Call the voters at every STATUS | 360 datagrams for each scrape of each node |
| Call them only if this node has had a suspicion in the last ten timeouts | Chosen. A healthy cluster pays nothing |

## Tombstones

Forgotten nodes stayed in every map for ever, and random probes were spent on them: with 35 tombstones, a cluster of four
took over 20 s to notice a dead spare. Purging by age needs a clock, and maps that purge at different moments never agree on a
digest. So tombstones are numbered as they are made, in version bits that they do not need, and every map keeps the
highest 256. That converges in any order, and changes no file format.

## The last two seeds

A seed replays only on the build that found it, so both were read from the traces of 56c292e, and retold as stories in `joining_test.cpp`. Each story fails
with its fix taken out.

| Seed | Cause | Fix |
| --- | --- | --- |
| 192201658 | S14's second proof counts only runs that have spoken to the judge. The node that was asked to recover had heard from a copy whose folder was emptied later, so it took the shard to be electing. The two candidates had not, and never stood | A restarted node announces whether it has a proof, and status and recovery go by that. Asking the candidates during the recovery's roll call would have left status wrong |
| 390600371 | Only a node that was no seed had saved the map, and every node had moved. It probed its seeds, but a node in no cluster ignored such a probe | Such a node answers, and is invited if the map knows its id |
