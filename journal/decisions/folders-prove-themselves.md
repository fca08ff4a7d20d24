# Folders prove themselves

**Storage and restarts:** Trust a folder by its seal and its beats.

## The problem

After a reboot every folder was suspect. That went wrong in both directions.

- Nine nodes were stopped, copied, run on and put back. They served the old value, since a whole cluster of older folders agrees with itself.
- Eighteen nodes on nine hosts lost power, and one host stayed off. Four shards of six served after 30 s, and the others waited for a person. With the rings and receipts kept, all six took writes in 0.3 s. So the path existed, and lacked only evidence that survives a reboot.

If 1% of machines fail to boot, three power cuts in four leave at least one of 135 dead.

Others draw the line earlier, by their documents. Kafka distrusts a replica after an unclean restart, etcd trusts its folders, TigerBeetle repairs corruption through a healthy cluster, and Aerospike needs a person. None describes a defence against a majority that is silently rolled back.

## What a file system can tell

A mock node on ext4 was put back in each way, with a remount before each check ([the probe](../prototypes/seal-probe.patch)). Inode, generation and birth time exposed `cp`, `mv`, `tar` and `rsync`. A copy from the same run that was written in place showed only in the change times, which `chown -R` changes too. A disk image showed in nothing. So there are two kinds of evidence: a *seal* of identities, and a *beat* that other nodes keep.

## The model

`models/sealed.pml` has three nodes and no bound on writes, records or power cuts. No write is lost and no record is forgotten with one folder put back (0.5 million states), with two (10.0 million), or with any contents in all three that fail a check (3.0 million). Five shortcuts fail, and each is now a broken switch of the simulator too.

| Shortcut | Model | Simulator |
| --- | --- | --- |
| A run seals its folder before it is judged, or keeps its old copy's name | `DRAFT_F1_RESEALS`, `DRAFT_F1_CARRY` | `F1_carry` |
| A node beats before it is judged | `DRAFT_F2_EARLY` | `F2_early` |
| An untrusted folder votes | `DRAFT_F3_VOTES` | `F3_votes` |
| A log under `ack-after memory` counts as whole | `DRAFT_F4_UNSYNCED` | `F4_unsynced` |

`LIMIT_NO_WITNESS` is the case that becomes weaker: disks are rolled back, no node that answers has a later beat, and the intact copy stays silent past the wait. Before, that shard waited. It was accepted, and the code asks for two trusted logs and a wait as a defence.

## Who keeps the beats

| Option | Outcome |
| --- | --- |
| Every node keeps every beat, by gossip or in the map | Not built. At 1,500 nodes each would rewrite about 36 KB a second, and the map's digest would never rest |
| Each beat goes to eight keepers | Two stories of tight networks failed. A rack's loss at 540 nodes took 123,223 datagrams against a bound of 100,000, and 0.945 s against 0.3 s. At 210 nodes on a full network, two shards stayed down for 10 s |
| Each beat goes to one of eight keepers in turn, beyond 24 nodes | Both pass. Under load at 540 simulated nodes, beats are 1,620 of 41,581 datagrams in 3 s. Chosen |

A node beats only while its folder changes, so an idle cluster syncs and sends nothing. Each run beats on a phase of its own. Beating right after a vote would have put a sync between a ballot's two phases on every voter at once.

A restarted node asks its keepers, and the voters only if a keeper is silent. At 540 simulated nodes, with two hosts dead and the rest starting over 3 s, every shard took writes after 23.6 s. Those questions and the beats were 352,521 of 2,298,779 datagrams. The same run at 1,500 nodes was stopped unfinished, on a busy machine. The eighteen real nodes above now serve on all six shards after 20.3 s.

The wait is 20 s, and a setting. It is no part of the proof, and a shard that goes on without a slow machine only has it catch up later.

## What the existing stories forced

- **Doubted voters could not be silenced outright.** Several stories put every voter's folder back and expect the cluster to return by itself, as it does when every node answers and each shard compares its logs. So a doubted folder is one that is known to be bad, as a receipt already could show. The roll then says that it may have forgotten, and no shard does without a silent node under it (`F4_remembers`).
- **A doubted log must still be compared.** In `TheCopyThatWasDroppedLastHasTheLatestLog` the only intact folder is that of a copy which was just dropped, and it should lead. But one that was dropped yesterday looks the same. So a beat also says how far the stream was committed, and no log leads that falls short of a doubted node's last beat (`F3_committed`).
- **A running copy had been trusted for hours,** so after a cold renewal by rolled-back voters it led at once, with no wait. Telling a story with disk images showed that. It now waits anew.

Each story of older folders is now told with unsealed folders, with copies and with images. Four rules' stories begin once older data is served, which copies never are, so those are told without copies.

## What the sweeps found

| Seeds | Failed | Cause | Fix |
| --- | --- | --- | --- |
| 600, of all mixes | 1 lost write | A shard's only copy had a bit flipped in its last block, which looks like a torn write. Before, a person was asked | An only log proves nothing if something unreadable follows its end (`F4_frayed`). It costs an operator after a torn write, as before |
| 8,600 | 3 waits | A doubted folder took over and died before it learned so. Its next run did not know the named copy as one of its own | The seal lists the copies that began after the verdict |
| The same | 1 wait | Only a copied folder had a complete log of the latest tenure | It counts beside an intact log |
| 6,000 | 2 waits | A copied folder took over and died before it was sealed again | It stands only once that save has ended |

Each of those plans is in `failed_plans.inc`. After the last fix, 3,000 new seeds of the mixes for restarts and older folders passed. A sweep of its own cuts the power amid changes, keeps some machines off and puts some folders back, and demands service wherever the rule promises it. It passed 2,959 new seeds; the other 41 drew a cluster too small to create. It passed 1,000 more after the last fix.

Twenty runs of the cluster tests on busy cores found two more faults, each in 3 runs. A stopping node gave its last beat only 40 ms, and now waits up to a second for the sync. And a shard whose folders were still being judged showed as down, so `recover` offered to revive it just as it came back, and then failed. It now shows as electing. Both tests then passed 28 runs of 28.

## Moving a cluster

A command that tells each node to accept its folder was considered. It would be a second way to say "these are the latest", with a message of its own. `quorate recover` already gives each dead shard to its latest log, so it only had to say that nothing is at risk. Where a beat shows the folders to be older, it says that instead.

## A folder that is copied before its first beat

A test of rings copied a folder just after its cluster's first write, and the copy was once served as current. The first seal waited for a verdict and for an idle vote table, and writes waited for neither.

| Option | Verdict |
| --- | --- |
| Hold votes and writes until the first seal | A full disk can save votes, whose space is reserved, but not a first seal. At the end of an upgrade such a node would stop voting |
| Seal the folder when the node starts, with no verdict | Chosen. It needs no wait, and changes no message's timing |

This is not `DRAFT_F1_RESEALS`. A blank seal says that the votes and the log are unsealed, so it can only add doubt, and it never replaces a seal that has a beat or that has just exposed a copy.
In a cluster below level 3 it is neither written nor heeded, so folders can still be moved as under 0.2.1. It costs a few syncs at a folder's first start.

A story loses an acknowledged write under `F1_blank`. `test_a_folder_that_was_copied_before_its_first_beat_is_known_as_a_copy` failed before, and the test of rings no longer waits for a seal.

## Left as it was

Receipts, the margin, R2's attendance, R3 and R5 are needless for sealed folders, about 700 lines by estimate. They stay, since nodes of 0.2.1 and unsealed folders depend on them.
