# A migration's target was open to everyone

**Tools and operations:** Hold a migration's slots until the cut-over.

A model tester found two faults with one cause.

| Fault | How it showed |
| --- | --- |
| A stray write | After "Ready", `SET` and `DEL` at the target were acknowledged. The cut-over then said that the target had every change, and 2 of 2 wallets differed |
| Half of a script | The source was lost during `--follow`. The target gets a script's writes key by key, and served them: in two of four tries, 19 and 11 of 400 riders were inconsistent |

The target did not know that a migration was under way. The manual only asked that clients be kept away.

## A Quorate target

These were weighed on paper. The last was built.

| Option | Verdict |
| --- | --- |
| A setting for the whole cluster, like `read-only` | It is not ordered with the data. A node that was away can be promoted before it has learnt the setting |
| Refuse only writes, and reads once the tool's connections have closed | A reader sees half of a script while the tool lives, too. A node also cannot tell a dead tool from one that is reconnecting |
| The restore's mark as it was | It holds up every move of its slots. A migration may follow for days, and a target that fills up must be able to grow |
| The restore's mark, with a kind that moves with its slots | Chosen. One list and one step of the gate serve both |

Reads are refused too, with `TRYAGAIN`, so clients that are sent over a moment too early only wait. A plain copy takes the hold as well, since it can stop half-way just the same. It releases the hold when the two sides match.

A new migration does not delete what an earlier one left, unless it is given `--replace`. If the source has died, those keys are the only copy, and a supervisor that restarts the command against an empty source would destroy them.

A gateway's links are shared, so one cannot pass the hold for a single client. A token on every request could, but `SCAN` and `FUNCTION LOAD` would each need a rule in the gateway. So the command finds the nodes through the gateway, as `backup` and `restore` do.

Below protocol level 3 the command refuses to copy. A node of 0.2.1 would take the hold for a restore's, and refuse the migration itself after a failover. Tools are upgraded after nodes, so the older tool still serves there.

`models/hold.pml` has 56,296 states. It rejects three readings that look right: asking each shard once to take the hold, asking each once to release it, and a move that only ever adds a hold.
The simulator's store has no library slot, so the simulator does not check this rule.

**What failed on the way.** `REPLACE` first wrote the new hold, and then deleted the old keys. A model tester killed the primary between the two. In 3 of 5 runs the heir had the hold, took the repeat for done, and later served all 30,000 old keys. The deletions now come first.
`--replace` also kept the earlier run's libraries, so one that the source had since renamed could never be loaded. Nothing tells those from an operator's own, so it deletes every library, as `restore --replace` does.

## A Redis or Valkey target

| Option | Verdict |
| --- | --- |
| Take write rights from every other user | It rewrites the operator's users, and the migration often logs in as the same user as the clients |
| `CLIENT TRACKING ON BCAST NOLOOP` | From the reading: it remembers only a key's last writer in each turn, and says nothing of `XREADGROUP` or `XACK` |
| Follow the target's replication stream | The stream does not say who wrote. It also needs `PSYNC`, and may cause a fork |
| Compare everything once the source is blocked | Writes would stop for up to three times as long as the copy took |
| Count the calls of write commands | Chosen. It needs only `INFO`, and sees every kind of write |

A stray write fails the migration for good. Copying the key again would make the sides match, but would silently drop a write that the target had acknowledged. The count cannot name a key, so the command also compares the slots again, which does.

When the counts cannot be compared, only that comparison is left. It finds a stray write unless a change at the source has since overwritten it.

## Cost

`bench/migrate --row 100 --row 1000 --megabytes 100` ran three times for each version in turn, on three cores of a busy machine. The figures are MB/s, and show no difference beyond the noise.

| Values | 0.2.1 | With the hold and the count |
| --- | --- | --- |
| 100 bytes, in | 44.1, 45.9, 49.8 | 40.7, 48.3, 52.4 |
| 100 bytes, out | 65.4, 69.0, 76.4 | 64.9, 68.6, 70.0 |
| 1,000 bytes, in | 130, 132, 141 | 133, 142, 161 |
| 1,000 bytes, out | 236, 260, 260 | 239, 252, 327 |

## Tests

`tests/migration/test_own_target.py`. Four of its tests were run against 0.2.1, and failed: a stray write at Quorate, one at Redis, one that a reset hides, and a tool that dies. The test of `REPLACE`'s order failed on the first version.
Tests that watched a target during a migration now join it as an onlooker. One of them made a key expire at the target by writing there, and now lets the key expire by itself.

The model tester's script for the stray write now finds no difference. The one for half of a script cannot judge any more, since the target refuses its reads.
