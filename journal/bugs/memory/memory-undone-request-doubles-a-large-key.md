# An undone request made a move or backup copy a large key whole

**Found by** a model tester.

**How it showed.** A full shard kept refusing a script that renewed a large list's expiry and pushed to it. During a resharding or backup, the primary passed its container's limit of 512 MiB.

**Cause.** A snapshot's cursor heard at once that a value had left its key, so a rollback had to tell it to begin that key again. It did so for every key whose item the request had touched. A cursor must end under any workload, so after one more try it described such keys in one step, in memory. Any undone `EXPIRE`, `DEL`, `RENAME` or flush had this effect, whatever had stopped the request.

**Fix.** A cursor hears of a request only at its commit, as the stream does (`Store::announce`). A rollback tells it nothing, and `value_arrived` is gone. The tester's primary now goes from 307 to 308 MiB.

**Cost.** None.

**Test.** `UndoTest.ASnapshotGoesOnThroughAKeyWhoseChangesAreUndone`, for five types and four changes. The random test beside it checks that snapshots stay right.
