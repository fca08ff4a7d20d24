# `quorate drain` said more than its node knew

A model tester found both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cut-off node called a copy safe to stop that had returned meanwhile and was needed. Its shard then gave `NOREPLICAS` | `DRAIN` was answered from the node's own map | It is done only after a roll call has reached a majority of the voters. Until then the tool waits, and says why |
| `--undo` said "back in service" of a rack that was cut off, which returned still drained | The tool named untold nodes only for a drain | It counts only those that were told, and says what to do for the others |

`FORGET` also goes by the node's own map. It was left so, since a live node that is forgotten joins again.

**Cost.** A drain ends one round trip later, and not at all while the voters have no majority.

**Tests.** `Survivors.ANodeThatIsCutOffCallsNoOtherSafeToStop` and `test_the_end_of_a_drain_does_not_count_a_node_that_was_not_told` failed without the fixes. Both of the tester's scripts pass.

**What is left.** A second model tester showed that the roll call proves reach, and not that the map is current. A drain that waits through a cut gives the wrong answer just as the cut heals (3 runs of 3).
And `--undo` at a cut-off node that has not heard of the drain still says "back in service". The voters' answers would have to carry their records, and no time was left to build and test that.
