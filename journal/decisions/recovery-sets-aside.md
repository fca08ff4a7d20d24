# A recovery sets aside what it overrules, and tools check before they delete

**Storage and restarts:** Save what a recovery overrules.

## The problem

With one shard's disks lost and another's nodes merely stopped, `quorate recover` could revive the first only by emptying the second. When
the second's nodes returned, they took a full copy of the empty shard over the only data that there was. Likewise `restore --replace` deleted
first and found out afterwards that the backup did not fit.

## Who knows that data is overruled

These were weighed on paper.

1. **The follower, when its committed entries are missing from the primary's history.** The last acknowledged write may lie beyond a replica's commit mark. And a returning
   node is often made a spare and discards its data without ever greeting a primary.
2. **The shard's record lists each recovery, with the position that it kept.** Any copy from an earlier tenure that holds more is overruled, wherever it is sent next.
   A survivor that was merely behind the chosen one saves nothing. This was built. The list is one byte in a shard that was never recovered.

## What to keep

1. **Hard links to the snapshot and log** cost no time. But the open segment goes on growing, and a later cut of the stream would be replayed in it. No tool reads a bare folder either.
2. **A backup, written from memory.** It takes as long as a snapshot, and as much disk again. `quorate restore` reads it as it is, and it names its own slots, so
   `--replace` touches no other shard. This was built. The entries that a replica had only buffered go at its end, since they were acknowledged.

A node that cannot write the backup stays idle and says so. A spare takes its place, and nothing is deleted.

## Whether a backup fits

Its bytes on disk say little about its bytes in memory. Sizes in the manifest would leave out the backups that exist already. So `restore` loads
every file into a scratch keyspace, 64 MB at a time, and adds up what each slot takes. That also proves every entry well formed before anything is deleted. A key that the backup
overwrites much later counts twice, which errs on the safe side.
