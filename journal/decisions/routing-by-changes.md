# Routing by changes

**Failure detection and failover:** Send the data thread only what has changed.

## The problem

Every node built its whole routing table for each batch of news, and two timers that grew with the cluster paced that work. At 1,500 nodes they let a redirect be 45 ms old, and a replica's health 450 ms.
[The draft of 0.3.0](../prototypes/draft-0.3.0.patch) had found that building the table took a fifth of the bus threads' time after a rack's loss.

## What was done

The data thread owns its `Routing`, and the draft's `RoutingWriter` sends it only the nodes and shards that changed. Both timers are gone. The draft's writer knew none of the fields that had been added since.

| Field | How it follows the changes |
| --- | --- |
| `barred`, `isolated`, `beyond_the_cut` | They change with no change of the map, so the writer compares them in each turn |
| `too_few_voters` | A count, adjusted for each changed entry and made anew for each roll |
| `differing_settings` | The writer counts the nodes that have each set of values, and reads the whole map only while those differ. The draft compared them once a second, which no check at every step could have matched |
| `may_lead`, `loading`, `tenure`, `recovery`, `had` | With their record and its nodes |

The old builder is now `tests/sim/plain_routing.cpp`, and the simulator compares the two at every change. In its first run that found one difference, in the `slow` field of a node that was joining a retired shard.

## What else read the whole map

A profile of the 120 ms after a rack of 540 nodes was killed had 3,700 samples, of a millisecond each.

| Work | Samples | Now |
| --- | --- | --- |
| The log's thread, woken for each line of other shards' news | 183 | In a cluster of 128 nodes or more, those lines wait half a second and go in a few writes |
| `SlotHistory` and `ShardLosses`, which read every shard for each update | about 150 | They read the updated shards |
| Copying the vote table for each save | up to 24 | It is encoded in place |

Reading found three more. `Agent::stats` read every entry in every turn of a voter, for a figure that only a stop needs. A pull hashed every entry at both ends. The address reclaimer woke to read every entry after each change.

None of these was timed alone, and together they did not move the outage beyond the noise: 145 to 157 ms before, and 141 to 171 after, under several settings.
A later profile at 1,500 nodes was flat. Its largest items were the kernel's wake-ups and switches, and no function of ours had 2%.

## Faults that the new schedule found

Other wake-ups give the simulator's stories other schedules, and several then failed.

| Fault | Mend |
| --- | --- |
| A renewal sealed the voters 47 ms after a rack froze | See [the coordinator's entry](rounds-through-a-coordinator.md) |
| A roll call kept a node's first answer, that it was reading its folder, though it had finished 2 ms later | The call asks such a node again |
| A primary's disk was called slow when all three took 1.6 s | None here. The story passes since copies are judged from one table of evidence |
| The story for `S16_doubt` waited for a renewal that its deposed primary could put off for ever, by refuting each FAIL | The story now stops those refutations until the renewal. The switch is still caught |
