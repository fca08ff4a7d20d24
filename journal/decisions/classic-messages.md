# Classic messages as entries of a stream

**Keys, memory and commands:** Make a message an entry in its hub's stream.

**The problem.** After eleven fixes, a confirmed message could still be lost with its subscriber left open. Two such ways were listed: a hub cut off together with a publisher's node, and a stopping hub
on saturated machines (4 of 102 stops). A third was documented as a limit: a primary that failed just as it published. `Broadcaster` was publisher, listener and hub at once, read the clock twelve times, and was in no simulator.
`tests/cluster/test_message_delivery.py` now shows the first and the third on 0.2.1.

**The design** is in [design-messages.md](../../docs/dev/design-messages.md).

## Options

| Option | Result |
| --- | --- |
| Number each origin's messages, and close a subscriber at a gap | `DRAFT_NUMBERS_ALONE` in `models/messages.pml` fails in 2,537 states: nothing follows a lost last message |
| Confirm when the hub has the message in memory | `BREAK_P1_ROUND` fails. A deposed hub confirms what its heir lacks |
| Hold every reply until the hub's shard has the message | Chosen for a direct `PUBLISH`. For a script it would make a healthy shard's writes wait for another shard, and stall a gateway's shared link |
| Keep every message in the publisher's own shard first | Chosen for writes, and so for a gateway's `PUBLISH`, whose stored reply must be in the same entry. A replica or spare has no stream of its own, and two direct connections would have no order |
| Store the log as hidden keys | Not built. The library's slot does not move with a lane, and any other slot is seen by `SCAN` and `FLUSHALL`. The ledger follows the gateways' session table instead |
| Defer the connection until its `PUBLISH` is confirmed | Not built, since a pipeline would pay a round for each message. `HubWaits` holds only the output |
| Close all subscribers at each change of hub at level 2, and delete most of `Broadcaster` | Not built. A rolling upgrade is a series of hand-overs, and every subscriber would be closed at several. It lost only its ten branches for level 1 |

The sound model has 3.9 million states, with or without scripts, and its six broken variants fail as they should.

## What the simulator found

The model has one publisher and no moves. `message_seeds` found three faults that it could not.

| Seeds | Fault | Rule now |
| --- | --- | --- |
| About 1 in 15 | A pipeline had a `PUBLISH` and then a script. The primary was replaced, and its heir sent the script's message first | A request that may write and publish waits for its connection's earlier messages |
| 2 of 600 | A deposed hub kept noting new subscriptions, which passed for signs of life, so subscribers stayed deaf | Only what follows a round ends a hub's silence |
| 4630 | A connection outlasted its node's tenure, and a move parted its messages of the two tenures | An origin's first message names the node's last one |

The gateway's simulator found that old links were dropped before the new spare was whole (seed 2167).

## What model testers found

- A gateway's `PUBLISH` was confirmed while the hub's shard was dead, and 128 MiB a lane piled up at healthy nodes. A `PUBLISH` is now refused then.
- The first cure also refused scripts beyond 4 MiB, which let a dead shard stop a healthy one's writes. Their messages are now given up for a notice of loss.
- That cure left no bound on scripts and transactions that only publish: a model tester took an empty node to 1 GB. Their messages are now dropped at a full lane, and they get `INDOUBT`.
- A shard that was recovered empty took its kept messages with it, in silence. A recovery now closes classic subscribers.

## Cost

`bench/publish` ran 0.2.1 and this code alternately, three times each, with nine nodes and a gateway on four cores. The machine was shared, at a load of about 70 on 32 cores, and the one client is Python.
Each cell is the range of the three runs. Times are medians.

| Way | Load | 0.2.1, messages a second | Now | 0.2.1, reply in ms | Now | 0.2.1, heard after ms | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Direct | One at a time | 11,145 to 20,603 | 819 to 1,155 | 0.04 to 0.06 | 0.56 to 0.80 | 0.11 to 0.12 | 0.59 to 0.85 |
| Direct | Pipelines of 100 | 177,333 to 213,533 | 37,933 to 41,000 | 0.38 to 0.46 | 1.73 to 2.05 | 5.5 to 96 | 1.69 to 2.04 |
| Direct | 20 KB, pipelines of 10 | 22,793 to 28,293 | 2,727 to 3,007 | 0.29 to 0.35 | 2.38 to 2.84 | 0.56 to 339 | 2.16 to 2.54 |
| Gateway | One at a time | 963 to 1,087 | 390 to 938 | 0.56 to 0.71 | 0.74 to 1.29 | 0.55 to 0.77 | 1.38 to 2.54 |
| Gateway | Pipelines of 100 | 29,200 to 40,667 | 22,133 to 32,867 | 1.81 to 2.43 | 2.32 to 3.52 | 1.84 to 2.74 | 3.68 to 5.60 |
| Gateway | 20 KB, pipelines of 10 | 3,200 to 4,287 | 1,193 to 2,307 | 1.56 to 1.87 | 3.48 to 7.09 | 1.47 to 1.99 | 5.94 to 11.66 |

A direct `PUBLISH` now waits for a sync on three copies, as a gateway's always did. Through a gateway a message is written twice. The long delays of 0.2.1 are the Python subscriber falling behind.
Neither path has been tuned. A gateway could send a `PUBLISH` straight to its hub's shard, and that shard could append it in the same entry, which would save the second write.

## A client that publishes from two shards

A gateway waited a second at most for the first shard's messages to arrive, and subscribers could then hear the second shard's first.

| Option | Verdict |
| --- | --- |
| Wait without a limit, or refuse the second request | A dead shard would stop the writes of every pooled connection that had published there |
| A notice of loss whenever the gateway stops waiting | It closes other clients' subscribers at any slow failover |
| The hub remembers each client's last turn | It would have to remember every client for good |
| Replies name their messages, and the next message waits for those at the hub (P6) | Chosen. The gateway no longer waits or asks at all |

A stored reply does not hold the names. A repeat names the last message of each origin that the shard still keeps, which covers the request's own unless a hub has them.
A hub used to decline an early message, and its publisher offered its whole queue again. A client that alternates between two shards through a hub's failover would cost one such exchange for each message, so the hub now holds early offers itself.

A shard that is down can also hold a confirmed message while other publishers are heard. No node knows whether it does, so P7 closes the subscribers once. Closing them at the first news failed `test_a_writes_last_message_outlives_its_primary`, whose shard restarts, so a shard gets the 6 s that a silent hub gets.
`models/trail.pml` has 1.4 million states. The simulator catches `P6_after` at seed 3 and `P6_repeat` at seed 141. It has no shard that goes down, so P7 has only the model and a test on real nodes.

## What is left

- **A dead hub stops its lane.** In 0.2.1 a stand-in carried on, since a hub had no state. A second lane for each channel could do that safely, if every listener listened on both and a notice marked each switch.
