# Heavy writes outran snapshots, full copies and moves

Model testers found three bugs with one cause.

| Bug | How it showed | Now, by the model tester's script |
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

## A firmer brake for backups and moves was taken back

On real processes, 50 clients wrote values of 60 KB at over 60 MB a second. Over a link of 5 MB a second a backup failed, and a move had not ended after 50 s.
With [a brake](../../prototypes/firmer-brake.patch) that was full from 2 MB a second and held writes for up to 1 s, both ended in 29 to 37 s. Beside 400 such clients a backup was still outrun, and 1,993 writes got `TRYAGAIN` until an overdue write was made to end the hold.

A model tester then ran a backup at 3 MB a second beside a gateway's writes of 7 MB a second. A held write parks the gateway's shared link, so another client's `GET` waited 5.6 to 6.0 s, where it had waited 0.2 s at most.
redis-py with a timeout of 2 s retried, and counted twice. That is worse than a backup that fails with an error. Writes can be slowed further only once a gateway's reads no longer queue behind them.

The gentle brake had that stall too under heavier load: the model tester saw a `GET` wait 6.7 s beside a backup at 10 MB a second and 50 writers.

## The brake became a meter, and reads got a link of their own

The holds were stretches of time, and all that had queued passed between two of them. So deep pipelines outran slow work whatever the holds were.
The gate now opens for the bytes that the work has earned, and closes again in the middle of a turn. Work earns that fully from 2 MB a second, down from 8.
The earlier objection, that the first waiting client would always be served, is met by having parked clients take turns.

A gateway opens a second shared link for reads once a write has waited for 20 ms. In the model tester's script, the longest `GET` went from 6.7 s to 0.02 s. Its writes still wait for 6 s, in the order in which they came, since the script offers 30 MB a second and the shard may take 5.
Having the node refuse a gateway's held writes was weighed on paper. It needs a new refusal, and sends large values again and again.

Two stories showed further causes, both at the start of the work. The stream passed the backlog before a far copy's first acknowledgement had earned any hold, so new work is now trusted for 100 ms.
A move's export began when the move was offered, and was lost before the target had answered. It now begins at that answer.

`HeavyWrites.ACopyOnAVeryNarrowLinkComesBack`, `HeavyWrites.ARangeMovesOverAVeryNarrowLink` and `test_a_slow_backup_ends_beside_heavy_writes_and_holds_up_no_read` each failed first.

**What stays, on purpose.** Work that goes at under 2 MB a second, or a copy that was dropped for being slow, may still be outrun. Nothing tells such a link from a sick one, and a copy that cannot carry the shard's writes would be dropped again as soon as it was admitted.
A backup could end with no brake at all if the primary spooled it to its own disk. That was not built, since it takes as much disk again as the data.
