# Two marks: confirmed and durable

**Replication and the request's path:** Keep separate marks for confirmed and durable.

## The problem

One number, the round, meant both "the replicas still follow me" and "the bytes are safe". With `ack-after disk` every read therefore waited for every
earlier sync, and all clients' replies stood in one queue. The code that held them was tied to sockets, so the simulator ran a simpler copy of it.

## Which reads are clean

| Option | Verdict |
| --- | --- |
| The last write of each slot | Not built. A shard of 180 has 91 slots, and by arithmetic over half of them are dirty when a sync takes 5 ms |
| An offset in each key | Not built. It costs eight bytes a key, and a deleted key has nowhere to keep it |
| **A table of 4,096 offsets, by the key's hash** | Chosen. A collision only makes a read wait |

Written keys are taken from the effects, since a script may write keys that it did not name. Read keys are taken from the arguments, and
whatever can read others (scripts, transactions, `SORT`, commands with no key) waits for all earlier writes.

## What went wrong on the way

- **A hung disk was never found.** A follower now acknowledges rounds while its disk hangs, and lateness was judged by rounds alone. The story
  `AHungDiskIsFoundThoughItsCopyAcknowledgesRounds` caught it. Lateness now counts an owed sync, and writes stop being admitted when no round has been committed lately.
- **Pipelines were answered in two packets**, the clean reads at their start and then the rest. The replies to one read from a socket now share a barrier.
- **A follower skips rounds.** It learns the shard's rule from the latest round that it is sent. If the rule goes from `memory` to `disk` and back while a round is in flight, that
  round could be released unsynced by a follower that never cleared its mark. `DRAFT_N2_AS_SEALED` in `models/durable.pml` shows it, so a change to `disk` also binds the rounds in flight.
- **Two older folders outvoted an intact one.** A seed copied a shard's folders, changed it to `memory` and back, and cut the power before the logs were marked again. The two old
  folders still bore the mark, and the intact one, which did not, was ignored. I had excused this case, since power failed on unsynced writes; but the shard came back old with no error.
  An unmarked log now rules the proof out. The Spin model has no older folders, so only the simulator could find it.

## Who decides the rule

The primary's own setting would let a failover weaken a shard unseen. So a shard uses `memory` only if all its in-sync nodes ask for it, and changes to it only at full strength:
otherwise losing the one cautious node would do it.

## One acknowledgement or two

Acknowledging every round at once, and its sync afterwards, would double the packets and wake-ups of a shard that only takes writes. So the primary marks a round as urgent only if some client
is waiting for that round and for no new sync. [Resting between rounds](resting-between-rounds.md) has what those early acknowledgements cost.
