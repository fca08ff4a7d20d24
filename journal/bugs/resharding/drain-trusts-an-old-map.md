# `quorate drain` said more than its node knew

A model tester found both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cut-off node called a copy safe to stop that had returned meanwhile and was needed. Its shard then gave `NOREPLICAS` | `DRAIN` was answered from the node's own map | It is done only after a roll call has reached a majority of the voters. Until then the tool waits, and says why |
| `--undo` said "back in service" of a rack that was cut off, which returned still drained | The tool named untold nodes only for a drain | It counts only those that were told, and says what to do for the others |

`FORGET` also goes by the node's own map. It was left so, since a live node that is forgotten joins again.

**Cost.** A drain ends one round trip later, and not at all while the voters have no majority.

**Tests.** `Survivors.ANodeThatIsCutOffCallsNoOtherSafeToStop` and `test_the_end_of_a_drain_does_not_count_a_node_that_was_not_told` failed without the fixes. Both of the model tester's scripts pass.

## The second fix

A second model tester showed that the roll call proves reach, and not that the map is current. A drain that waited through a cut or a freeze gave the wrong answer just as that ended (3 runs of 3).
And `--undo` at a cut-off node that had not heard of the drain sent nothing, and said "back in service".

| Option | Verdict |
| --- | --- |
| The voters' answers carry their epochs, and the node waits for a map as new | A majority has accepted each record, but need not know that it was chosen. And records say nothing of entries: a node that is FAIL in the old map may be back and catching up |
| The answers carry the voters' accepted records, as for `recover` | Exact for records, but other nodes take that question for a rival recovery |
| Forward the request to the drained node | It knows best, but may be dead, and a rack has many |
| A new acknowledgement of the order | It would wait for level 3. Every header already has the version of its sender's entry |
| Ask the voters, the primaries and the drained nodes for the records that the map lacks, and believe an entry only once it is as new as its node's answer | Chosen, as U3. It is the question that [readiness](../../decisions/rolling-updates.md) asks, and 0.2.1 answers it |

The drain had its own rule for seats. It now shares `need_for` with SIGTERM. Each request has a question of its own, since one that was already under way may have been answered before a freeze.

**Cost.** The last request of a drain waits for `node-timeout` if one of its nodes is dead. A node that cannot reach some live primary calls no drain done, and says to ask another.
`--undo` exits with 1 if a node was FAIL and could not be told.

**Tests.** The two `Drain` stories failed before the fix. The switches `U3_records` and `U3_own_word` are caught. The model tester's scripts passed, the first in three runs of three, one of them with a freeze.
