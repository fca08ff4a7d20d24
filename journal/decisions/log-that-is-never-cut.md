# The log is never cut, and says whether damage is a torn tail

**Storage and restarts:** Never truncate the log.

## The problem

A restarted node may stand in for its earlier copy only if its log has no gap. Three things want to cut a log:
a torn tail, a follower's unconfirmed tail, and a rebuild that did not finish. Each cut is a write that a crash
can interrupt, during the very recovery that decides whether data is safe. And a flipped bit in the last segment
looks like a torn tail, though one means that acknowledged writes are missing and the other does not.

## Options

These were judged by their crash cases, not timed.

- **Truncate files at recovery.** A cut inside a block means rewriting its checksum, and later segments must be
  deleted first. A crash between the steps leaves a shorter log that looks whole.
- **A folder for each copy.** A rebuild is clean, but a restart that keeps its data must link or copy files.
- **Never cut.** A follower's cut is a record. Each run starts a new segment, whose name says where it starts,
  and a newer segment hides older ones from there on. Recovery writes nothing to an old file.

## The choice

Never cut. To tell damage from a torn tail, each block records how much of the log was synced when it was
written. After a bad block the reader scans on: a sound block that calls the bad part synced proves a gap.
Checksums are salted with the run's id, so a value that contains a block cannot pass for one.
`tests/unit/storage` flips a bit in each byte of a synced block in turn and expects a gap every time.

A read that failed was a gap too, since what it hides may have been such a block. [Now it stops the node](sharing-a-machine.md#files-that-cannot-be-read).

A flipped bit in the very last block still looks like a torn tail. The surviving ring exposes it after a crash,
and after a power loss the rule that takes the later of two logs does.

## Failed syncs

Linux may drop dirty pages when a sync fails, and report success the next time. The writer keeps unsynced blocks
in memory, about 16 MiB at most, and writes them all again after a failure.

## What the model of restarts changed

Two holes in the first version were found by `models/restart.pml`, before any test ran:

- A tenure that had only served reads left no byte in the log, so its log could rank below one with an
  unconfirmed write of the tenure before. Each tenure now opens with an empty entry.
- Only the last "alone" mark was kept. If a later claim was lost, the record named an earlier mark and the
  shard stayed down. The last four are kept.

## What the independent check changed

With `ack-after disk`, it put older folders back on two of a shard's three nodes after `kill -9`, and the shard
served the old value. The rule allows for one such folder, so this was past its bound. But the default setting
refused the same case, because the surviving rings did not match, and the safer setting should not be the weaker.
A ring now records how much was synced, and any ring of the folder that says more than the log holds makes it a
gap. After a real power loss there are no rings, and the bound of one folder stands.
