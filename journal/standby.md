# A standby cluster: the design

This entry and `models/standby.pml` come before the product's code. Nothing here has been measured.

## The problem

A model tester tried to keep a second region with `quorate migrate --follow`. In two of four cuts, 19 and 11 of 400 riders had half of an atomic script on the
target, and up to 150 acknowledged holds were missing. The follower could not resume. Failing back needed `FLUSHALL` on the old region, which destroyed a hold that only it had.

[The feed](../docs/dev/design-feed.md) already gives each slot's committed changes, in whole requests, across failovers and moves. What remains is to say who may write, and when a write is safe in both regions.

## The rules

| | Rule | The model's switch |
| --- | --- | --- |
| **B1** | A role belongs to a slot, and is kept in its shard's data. It moves with the slot | The model assumes it. `hold` checks the same mechanism |
| **B2** | A standby's primary writes a batch and its cursor as one group, and only while the slots are a standby's and their stored cursor is the one from which it read | `BREAK_B2_ATOMIC`, `BREAK_B2_ROLE` |
| **B3** | A slot that has been whole is replaced by a new copy in one group | `BREAK_B3_STAGED` |
| **B4** | A receipt names only a cursor that the standby has committed | `BREAK_B4_COMMITTED` |
| **B5** | `WAITSTANDBY` waits for the place at which the connection's last write was answered, whether it ran then or its reply was replayed | `BREAK_B5_REPLAYED` |
| **B6** | Each promotion has a new *generation*, odd on one side and even on the other. A slot becomes a source only in the highest generation that it has promised, and stops when it promises a higher one | `BREAK_B6_PROMISE`, `BREAK_B6_PARITY` |
| **B7** | A planned promotion takes no slot until every slot on both sides has promised, and the target has all changes from before the promises | `BREAK_B7_DRAINED`, `BREAK_B7_STOPPED`, `DRAFT_B7_EACH_SLOT` |
| **B8** | A stopped slot follows without a copy only after a planned promotion that is later than its own generation. Otherwise its writes are set aside first, in that same generation | `BREAK_B8_HANDED`, `BREAK_B8_LATER`, `BREAK_B8_SAVED` |

## Where the role is kept

The *pairing* is one key of the library slot, beside the list of holds. So it is in every copy, log and snapshot, it is ordered with the writes that it stops, and the last frame of a move carries it.
A restore leaves it out. It has the pair's id, this side's parity, and these fields for each set of slots:

| Field | Meaning |
| --- | --- |
| role | Source, stopped or standby |
| promised | The highest generation that it has been told of |
| generation | That of the promotion from which its data comes |
| cursor | A standby's place in the source's feed. It has none before its first copy, or after it has turned round |
| whole | Whether it has ever had a whole copy |
| hand-over | The last generation that it took by plan, and its own place at that moment |
| lift | What `FENCE` adds to the shard's epoch |

| Role | Writes | Reads | Expiry and eviction |
| --- | --- | --- | --- |
| Source | Served | Served | As usual |
| Stopped | Refused | Only after `STALEREADS` | None |
| Standby | Refused | Only after `STALEREADS`, and only with a cursor | None. The source's deletions come in the feed |

The other side's addresses and the login affect only progress. `quorate standby` makes one user on both sides, with a random password and the right to read feeds and send receipts, so the operator's own password is stored nowhere.
Nodes dial the other side's client ports with their own TLS settings.

## Following

Each standby primary runs one `feed::Reader` for the slots that it owns. The reader finds the source's primaries, so the numbers of shards need not match, and a resharding of the source needs nothing more.
The reader is soft state. When the tenure, the shard's slots or their role change, the primary drops it and starts another from the stored cursors. That covers failovers, restarts and a resharding of the standby.
While the gate is shut, the primary stops reading. The source then keeps only its log, so it is never slowed.

A first copy is applied as it comes, since those slots are refused to all clients and cannot be promoted. A later copy goes a few slots at a time. It is gathered in memory, and then written as one group: drop the slots, the copy, the cursor.
Until then the slots keep their old state, with every confirmed write. The cost is memory and one pause for each slot, about 190 MB at 3 TB.

Scripts and functions are applied as they come, from whichever source shard. The source's pairing is left out, and its holds are taken for the batch's slots only. So a half-done restore is still withheld after a promotion.

A read after `STALEREADS` may find a key past its deadline. It runs under the undo log, and is rolled back, so the client sees the key gone and the data does not change. A deletion there would be wrong, since the source may have extended the deadline.

## WAITSTANDBY

Once a group is committed, the standby's primary sends its cursor as a *receipt* to the node that sent the batch. The source's primary keeps receipts in memory, and takes only those whose place lies in its own stream.
A new primary starts with none, and gets them with its first batches.

A connection remembers the end of the stream as each of its write commands is answered. A replayed `ONCE` counts, and the first run lies before that place, even if it came by a move. With no such command, the reply is an error.
The reply is 1 once all of the shard's slots have receipts at or past that place, and slots that left since the write have receipts up to their departure. A write in doubt, a lost lead or the timeout gives 0.

A gateway already knows which shards may hold a client's writes, for `WAIT`. It asks each of their present primaries, which waits for the end of its stream at that moment. That covers replies that a session replayed, failovers and moves.

A promoted slot applies no batch (B2), so its cursor never passes a later write of the old side. No message is needed to keep the old side from confirming.

## Promotion

There are two steps, `STOP n` and `TAKE n`. They are Paxos's promise and accept, with every slot as an acceptor. Each reply names its slots, and the tool goes on until all 16,384 are named, as a migration does.

1. The tool reads both sides, refuses if the standby lags or lacks a copy, and picks a generation above all that it saw.
2. It sends `STOP` to the target's slots, and then to the other side's.
3. It waits until the other side has receipts for the ends of its streams.
4. It sends `TAKE` to the target's slots.
5. The old source's primaries see the hand-over, and follow from its place, with no copy.

An interruption leaves one writer or none. Running the command again, for either side, finishes or undoes the promotion, so there is no separate abort. A stopped target needs no step 3 if its generation is no lower than its peer's.

`--source-gone` leaves out the other side, and so steps 3 and 5. It is refused while any slot has never been whole. Each paired primary asks the other side for its pairing several times a second, and promises any higher generation that it sees. That stops the old source.

`ONCE` tokens are keys in the entry of their write, so they need nothing. A generation is also the least fencing token of its source: `TAKE` sets the lift so that `FENCE` starts there.
A planned generation is above every token of the stopped side. A forced one is 10¹² above the last that the standby heard of, which covers a hundred unseen cold renewals, and allows thousands of forced promotions below 2⁵³.
It does not cover a first `quorate recover` of the source's roll that the standby never heard of.

## Turning round

`quorate standby OLD --of NEW` first stops the old side. The new source has kept the cursor at which it parted. The tool reads the old side's feed from there, and saves the keys that it names as a backup. If the log no longer reaches that far, it saves the whole slots.
It then makes the slots a standby's with no cursor, provided that their generation is still the one that it saved. They are copied again under B3.

## Options that were rejected

| Option | Why not |
| --- | --- |
| The role in the shared settings, as `read-only` is | The latest value wins there, and spreads by itself. A new primary may lack it, and it has no order with the writes that it must stop |
| The role in the roll or the records | The cursor must be in the stream anyway. A record does not say at which write it took effect, and each step would need the voters |
| A cursor as a hidden key in each slot | Each batch would write one for every slot, or idle slots would fall out of the log's window |
| Each slot promotes itself as soon as it has drained | It saves two round trips, but an interruption leaves both regions writing (`DRAFT_B7_EACH_SLOT`) |
| A `RESUME` step for an abort | It races with a `TAKE` that lingers, and with a second run. A higher generation on both sides needs no new step |
| Empty a range, and refuse it while it is copied again | Losing the source just then loses confirmed writes (`BREAK_B3_STAGED`) |
| A second keyspace for copies | It has no pause, but snapshots, moves, repairs and loading would all have to know of it |
| Confirm by the feed's `through` time | A predecessor with a fast clock leaves a `through` that is later than the next primary's writes |
| Raise the standby's real ballot numbers, as a recovery does | A jump by a million means a cold renewal to `ColdStart` and to `Roll::vouches_for`. A lift touches no ballot. The price is that `CLUSTER NODES` shows each cluster's own epochs |
| Repair only the keys that the old source alone wrote | It would make turning round much cheaper, and can be added. The full copy is needed anyway for a log that is gone |

## The work, in three parts that share no file

| Part | Files | Holds |
| --- | --- | --- |
| Nodes | `src/keyspace`, `src/node`, `src/commands`, `src/resp`, `src/replication`, `src/serving`, their unit tests, `tests/sim` | The pairing, following, refusals, `STALEREADS`, receipts, the steps, lag in `INFO` and metrics, and broken switches for B2 to B8 |
| Tools and gateway | `src/tools`, `src/cli`, `src/gateway`, `src/cluster/admin`, `docs`, `tests/cluster/test_standby.py` | Both commands, setting aside, `WAITSTANDBY` and `STALEREADS` at a gateway, lag in `quorate status`, and the manual |
| Checking | `src/drill`, `src/check`, `bench`, `tests/cluster/test_standby_faults.py` | The drill that loses a region under fare holds, faults and resharding on both sides, and the four targets at 60 ms |
