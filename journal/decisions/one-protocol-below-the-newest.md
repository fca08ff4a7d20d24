# Speaking only levels 4 and 5

**Subject:** Release 0.4.0 speaks only its own protocol level and that of 0.3.1, and a stored roll of a lower level counts as level 4.

## The problem

A model's review of the design counted about 80 branches for levels 2 and 3 in 55 files, and 1,187 lines of messaging for level 2 alone. Every change to the request's path had three cases.
The gateway's simulator had never announced level 4, and ran a quarter of its seeds at level 2. Its seeds passed unchanged once it announced the newest level.

## The options

| Option | Cost |
| --- | --- |
| Keep every level | About 2,000 lines, and two old builds in CI |
| Speak only level 5 | A cluster of 0.3.1 would have to stop for its upgrade |
| Speak levels 4 and 5 (chosen) | An older cluster takes a step through 0.3.1, or stops whole |

## Whether a stored lower level may count as level 4

Each thing that a rise used to switch on was read for state that it presupposes.

- **Seals.** A folder of 0.2.1 has none, and so stays unsealed until a chosen roll or record names its present run. That is what the rise did. A folder that has only a blank seal may no longer be moved unnoticed, which errs on the safe side.
- **Stored renewals.** A voter's table may hold a renewal of level 3 that was chosen. Level 4 sets `cold_from` from a lower ballot number on than level 3 did, so `Roll::after` keeps that one test of the level. Otherwise two nodes could make different rolls of one renewal.
- **A record's leaders.** They begin with the primary of the moment, at the first change of tenure. The file `slots` of 0.3.1 is still read. A cluster that skips 0.3.1 has no such file, which leaves the known limit of direct scans by very old maps.
- **Zones, anchors, appointments and ranges that a shard has had** begin empty, as they did at a rise.

The folders of all five recorded releases open, and their clusters reach level 5.

## What was wrong at first

- The plan was to delete the node's `WATCHED` expectation with the private links of level 2. A gateway of 0.3.1 still uses it for a `WATCH` that comes before its first map.
- The seal keeper's test of the level also meant "this node is in a cluster", since a node outside one had level 2. It now asks that.
- The story for the switch `E1_relay` ran at level 2, where every check went by way of relays. At level 4 only samples do, and the broken switch went uncaught. Dropping petitions did not help, and nor did giving up on coordinators at once, since a repeated request goes directly. The story now has each relay share its finding itself.
- A gateway of 0.2.1 names no level, and nor do the watching links of later gateways, so a node cannot refuse it by its greeting. A gateway of 0.3.0 is refused.

## Releases in status

A node of 0.3.1 passes entries on without the fields that it does not know, so an entry has its release only from level 5. Until then status names the release by the node's highest level, which gives "0.4" for this one.
