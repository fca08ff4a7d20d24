# A full copy of lone writes raised a false alarm of lost data

**Found by** the simulator, in 1 seed of 3,560, and then by a model tester on real processes. It came with [eligible copies](../replication/dropped-replicas-are-not-promoted.md).

**How it showed.** A lone primary with a write in doubt gave a spare a full copy, and died before it admitted it. An eligible copy took over, rightly without that write. The spare then saved itself as a backup, and `status` said that committed data was overruled.

**Cause.** A first snapshot was published only once its writes were committed, and a copy is admitted only with a snapshot. So the primary sent such a follower a commit mark that covered the lone writes, and R4 believed it.

**Fix.** No follower gets that mark while a copy is eligible. The first snapshot is published without it, and a new log record, Applied, tells the loader how far to apply. A repair takes back nothing that the snapshot holds, so such a node takes another full copy.
The simulator's check "committed data is overruled" has lost its excuse for this case.

| Option | Verdict |
| --- | --- |
| End the list of eligible copies before the mark is sent | The same moment would then need `recover` |
| Mark the heir's tenure in the history, and excuse what it cuts | It misses an heir that restarts before it leads, and R4 would rest on S18 |
| Excuse every take-over that no cold renewal precedes | R4 would no longer catch a fault of the other rules |

**Cost.** One kind of log record, which is written only at protocol level 2.

**Test.** `LoneCopy.AFullCopyOfALoneWriteGivesWayToAnEligibleHeirWithNoAlarm`, with and without a restart of the spare. In 8,000 seeds, 321 published such a snapshot, and none raised the alarm.
