# Heavy writes outran snapshots, full copies and moves

Model testers found three bugs with one cause.

| Bug | How it showed | Now, by the tester's script |
| --- | --- | --- |
| storage-log-outruns-snapshot | A folder with 300 MB of data passed its bound of 2,573 MiB before one snapshot had ended | A peak of 2,085 MiB over two snapshots |
| storage-full-copy-starves-behind-writes | With the primary's link full, a joiner had a sixth of the keys after 40 s, and a folder of 2.4 GB | In sync after 4 s, with 268 MiB |
| votes-hot-range-never-moves | Each try fell too far behind, for ever | The range moved in 1.2 s, at the first try |

**Cause.** Each of these reads the data in steps while it follows the stream, and nothing tied the writers' pace to theirs. A walk also took one step in a turn, however much the turn had written.

**Fix.** A walk takes as many steps as make twice the stream's growth. Beyond that, each piece of work has a `Brake`, and the primary holds writes while any of them is in debt. Backups and catch-ups have one too:
a replica that was only stopped for a moment under the second script's load was back after 5 s, where it had not been after 40.

**Options that were weighed on paper.**

- Making replies wait for the joiner, as for a copy in sync, would let any stalled reader stop the shard.
- Holding writes for a fixed share of the time does not slow clients with deep pipelines, who make up for it in the rest.
- Opening the gate for exactly the bytes that were earned would serve the first waiting client every time, and the others would be refused after `hold-time`.

**Cost.** While such work is behind, the shard's writes go at half its speed, and each may wait 200 ms. A turn that has written megabytes also spends longer on its snapshot.

**What it does not cure.** Work that handles under 8 MB a second slows writes only for that share of the time, so much faster writers still outrun it. The same goes for a copy that was dropped for being slow. Both are on purpose, since one sick machine must not set a shard's pace.

**A regression.** A model tester returned a copy on a link of 12 MB a second. What clients had queued passed between two holds, 15 MB a second in all, so the shard stayed at a fifth of its pace and the copy never got in.
Longer holds would have brought refusals. So a brake that has not made its work gain in 2 s lets go for a minute, and that node's later links earn no hold meanwhile. Such work is then outrun, as it was before (`Brake.ItLetsGoOfWorkThatIsOutrunAllTheSame`).

**Tests.** Both stories of `HeavyWrites` fail without the hold, and `brake_test.cpp` has the rule's bounds. Their first drafts used links that carried about 1 and 6 MB a second, and so showed the limit above.

## Backups and moves on slower links

On real processes, 50 clients wrote values of 60 KB at over 60 MB a second. Over a link of 5 MB a second a backup failed, and a move had not ended after 50 s. With 150 clients a backup failed at 25 MB a second too.

**Fix.** An operator has asked for these two, so their brake is firmer: full from 2 MB a second, with holds of up to 1 s. The backup and the move then ended in 29 to 37 s, and the backup beside 150 clients in 6 to 10 s.

**What failed on the way.** With 400 clients, some missed the opening between two holds, and 1,993 writes got `TRYAGAIN`. Letting only an overdue write pass was rejected, since a command asks the gate again as it runs.
A write that has waited for `hold-time` now ends the hold for all, and that run had no error.

**Cost.** While such work is behind, writes wait about 1 s, where they waited 200 ms. A gateway's requests queue behind each other: the longest wait there was 2.2 s at 5 MB a second, and 5 s at half of that.

**Still open.** Each waiting client gets a turn every second. So work that handles less in a second than the clients have in flight is still outrun, as the backup beside 400 clients was, at 24 MB against 12. Holding them longer means refusing them.
Work under 2 MB a second, and a move whose link opens more slowly than the writers fill `backlog-memory`, can be outrun too.
A joining copy keeps the gentle brake. In sync, it would bind the shard to its link's speed and be dropped again, and a shard that cannot write without it has no writes to outrun it.

**Tests.** `HeavyWrites.ARangeMovesOverAVeryNarrowLink` fails with the gentle brake, and `test_writes_that_are_slowed_for_a_backup_are_not_refused` without the early end of a hold.
