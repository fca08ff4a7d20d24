# The stream carries single-key effects, and a snapshot is woven into it

**Replication and the request's path:** Replicate single-key effects, with snapshots woven in.

## The problem

A copy must catch up, and compact its log, with no fork and no pause, while writes go on. One key can hold 200 MB.
So a snapshot is taken over many turns, and is a picture of no single moment. Something must make it exact.

## Options

None of these was measured against the others: the first two fail a requirement on paper.

1. **Replicate commands, rewritten to be deterministic, as Redis does.** Least code. But `SUNIONSTORE`, `LMOVE`
   or a script reads other keys, which a half-filled copy may not have yet, so the snapshot must be of one moment.
   Followers would also parse, hash and compute everything again, and their CPU counts in our cost per operation.
2. **A snapshot of one moment, by saving each key just before its first change.** Exact for any kind of stream,
   but the first write to a 200 MB key then waits for all of it to be serialized. The limit for a stall is 5 ms.
3. **Single-key effects, and pieces stamped with the stream's position.** An effect on a key that has not come
   yet may leave rubbish, which the key's own piece replaces. A key's removal is always an effect of its own, so
   rubbish cannot outlive it.

## The choice

The third. It gave more than was asked of it, because a snapshot woven into the stream is itself just a run of
entries:

- a full catch-up sends the weave over the link;
- the disk keeps pieces and log apart, and loading weaves them again;
- a slot move is the weave filtered by slot, which the entry's header names, so nothing is parsed;
- a backup is the same bytes in a file.

## What it costs

- Lists are addressed by a position that shifts, so their effects are not harmless on half a value. They are
  frozen, chunk by chunk, and all their pieces carry one stamp. The link holds the stream back meanwhile. Long
  strings and streams were expected to need the same, but offsets and ids do not shift, so both are read live.
- Effect codes are a stored format.

## A wrong turn

The first sketch put pieces in the log itself, so that compaction would need no second file. But a follower's
log runs ahead of what it has applied, and a frozen value's stamp falls behind commit marks that are already
logged. Replay would have had to look ahead without bound. With two files it is a merge of two readers.
