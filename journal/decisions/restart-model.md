# Modelling S14 before building it

**Storage and restarts:** Model the rule for restarted copies first.

## Problem

S14 says when a restarted node may take over in place of its earlier copy. It was the one safety rule with no model,
and it has the most ways to be misread: three proofs, each meeting power loss, older folders and repeated restarts.
`models/restart.pml` was written beside the first draft of the storage code.

## What the model found

The rule as written survived. Six natural readings of it did not, and each is now a `DRAFT_S14_*` case.

| Reading | What goes wrong | What the code does |
| --- | --- | --- |
| Only the winner of "the later of two" must be synced | An older folder from when a copy still synced beats a log that lost its tail | Both logs must be |
| A hold only stops acknowledgements | Writes taken in after the mark are read, then lost with the power | The stream ends at the mark |
| Only a log's last alone mark counts | A second mark whose claim is lost hides the one that the record names, and the shard stays down | A log keeps its last four |
| What a ring proved need not be written down | The second restart finds no ring, and the shard stays down | It goes into the log before the ring is removed |
| A log "reaches" its ring if it is as long | A cut and rewritten tail has the same length | The ring counts bytes of the log, which is never cut |
| A restarted node follows once its log's copies are out of the record that it knows | That record is old and its primary deposed, and following it destroys the only proof | The primary refuses a node while it waits for any earlier copy of that node |

A seventh, `DRAFT_S14_NO_OPENING`, is Raft's figure 8. If a tenure writes nothing, a log that confirmed its reads can
count as older than a rolled-back one with a dead write of the tenure before. So each tenure opens with an empty entry.
The code turned out to be guarded twice: a new primary also runs no command until every follower has confirmed a round.
With the opening entry left out, 1,500 seeds of the simulator found no harm, but [a story](simulator.md) shows a lesser one.

For the last row the model first had another cure: follow only a primary that has confirmed a round since the restart.
It also passed, but it costs each rejoin a round and needs a new state in the primary. The code's guard needs neither,
so the model was changed to it and checked again.

## A limit that stays

With one or two copies, min-copies is 1, so a lone copy takes writes. After a loss of power its log is synced but
nothing shows that the folder is not an older one, and the shard waits for `quorate recover`. Trusting it would bring
such shards back unaided, and would also bring a restored backup back as if it were current.

## Keeping it small

The first version had 3 ballots, any restart and an older folder at once, and did not finish in 150 s. A crash and its
restart are now one step, because a node that is down looks like a slow one, and each case narrows one dimension.
Three restarts with four ballots and an older folder still passed 56 million states and 5.8 GB without finishing.
