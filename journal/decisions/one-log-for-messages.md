# One log for messages, and a gateway that listens once

**Gateways:** Carry all classic messages in one log, keep the cluster's subscriptions beside it, and let a gateway listen there once for each login.

**The problems,** each shown by a script on 0.3.1:

- One connection published 3,000 messages to four channels, and about 300 reached a subscriber behind a later one. Valkey kept them in order. The channel chose one of eight lanes, and nothing ordered two lanes.
- A gateway's `PUBLISH` added a node's count to a hub's, by a second question. It gave too few when the hub was slow or new, when a frozen primary woke, under `ONCE`, and on a channel of notifications.
- A gateway's subscriber missed the notifications of 20 acknowledged writes when their primary was killed, and stayed open.
- Each subscriber rebuilt its stream from two nodes. 1,000 subscribers of one channel took 1,842 links, and a delivery cost 32 µs against 7 directly. Twenty of the gateway's 71 bug files came from that.

[The design](../../docs/dev/design-messages.md) has the rules that resulted.

## Order

| Option | Result |
| --- | --- |
| The channel chooses the lane, as in 0.3.1 | `models/lanes.pml` with `BREAK_P8` breaks a publisher's order in 72 states. So does `P8_one_lane` in the simulator's first seed |
| The publisher chooses the lane | `DRAFT_BY_PUBLISHER` fails in 10 states: a message that was confirmed before another was sent on the same channel is heard after it. Two services that take turns on a channel would see that. Every listener would also follow eight hubs, and all eight would need the roster |
| Each message names its connection's previous place, and listeners wait for it | [Modelled earlier](../prototypes/stand-in-lanes.pml), and not built. A connection that changes lane publishes once in each round trip, and any of eight hubs holds it up |
| **One log** | Chosen. It keeps every order, with one hub for a listener to follow and one place to count |

One log has two costs. One shard carries all classic messages. Its outage stops every `PUBLISH`, where the outage of any of eight shards stopped an eighth of the channels.
The expected loss is the same, and an application with many channels now depends on one shard in place of eight.

[An earlier prototype](../prototypes/common-lane.patch) had one lane that any node could move to another shard, and was not sound. This design leaves the move out.

## Counts

| Option | Result |
| --- | --- |
| The hub keeps subscriptions in memory, as in 0.3.1 | `models/roster.pml` with `DRAFT_IN_MEMORY` counts too few after a take-over. To wait for all listeners would stall `PUBLISH` whenever one had died with the hub |
| The hub's confirmation carries the count, and the node holds its reply for it | Not built, though it was the plan. A gateway's link answers in order, so one held reply would stop all of that shard's clients during the hub's failover. The reply is also stored before the hub has the message, so a repeat would get another count |
| Every primary has the roster | Not built. Each `SUBSCRIBE` would wait for every shard |
| **The roster is in the hub shard's stream, and a gateway's `PUBLISH` runs at that shard** | Chosen. The count, the message and the stored reply are one entry, so there is no question and no timer |

A transaction or `ONCE` runs at its keys' shard, so the gateway still reads the roster for it. That read is confirmed and follows a failover, so it is exact or has no answer.
With no answer after 2 s, the choices were to refuse the write, to guess, or to say so. A refusal would let one shard stop the writes of all the others, which three fault tests forbid. So the count is -1.

The roster costs a write at the hub for each change of a subscription. A subscription that is confirmed without the hub, after a second of its silence, is not counted until the hub has it.
To close such subscribers if a message passed meanwhile was considered. It leaves a window, since a kept message is counted a round before it is appended, and it would close them on every busy channel.

## The gateway

| Option | Result |
| --- | --- |
| Share the old `Subscriber` among clients | Not built. Its two streams would still need merging across names, it walked all subscriptions for each new one, and a subscriber would be counted at two nodes while it moved |
| **The gateway is a `messaging::Listener`** | Chosen. The simulator of messages then covers its rules, and spare links, `COVERED`, the lookout and the sharing out of links went |

Links belong to a login, so the nodes still enforce rights and revocations. A client that joins a held subscription sends nothing on those links, so a node judges its command by a separate question.

The lookout had spared wide patterns a link to every node for each subscriber. One link to each node for each login needs no such rule.

## Figures

Three shards of three copies ran on four cores of a very busy machine, three times each and alternately. The times are means for one command at a time, and vary more between runs than between versions. Throughput and the cost of a delivery were not measured.

| | 0.3.1 | Now |
| --- | --- | --- |
| Links for 1,000 subscribers of one channel | 1,834 | 1 |
| `SUBSCRIBE` through a gateway, µs | 388, 1,182, 600 | 1,254, 1,512, 1,127 |
| `PUBLISH` through a gateway, µs | 710, 1,604, 1,696 | 1,304, 1,766, 1,918 |
| `PUBLISH` at a node, µs | 607, 1,367, 1,231 | 1,029, 1,346, 658 |

`SUBSCRIBE` now takes a question and a round at the hub, and a gateway runs a client's subscriptions one command at a time.

## What the checks found

- Seed 258 of the simulator, which begins at level 4: a node that had not heard of level 5 took its old lane's heartbeats for signs of life, and stayed deaf. A node at level 5 now answers no listener of those lanes.
- The first fix for notifications closed a wide pattern's subscriber for a link that had come back and shown its node still mute. The doubt is now kept for each node.
- A new gateway has no level until its first login has brought a map. It took that for level 4, and closed its first subscriber.
- A node built no events while its only subscription was a gateway's to one channel of them.
- One message of 3 MB for 100 subscribers took a gateway of 128 MB to 137 MB, since all copies are now made within one turn. A client is now shed before the copy.
- Gateway seeds 142 and 257 closed a subscriber "for nothing". The stand-in hub had started a new listener at the end of a late copy of the log, against P1, so the gateway got old messages twice. The stand-in now starts behind all that is committed.
- Gateway seed 138 was the product's fault. A shard channel remembered one former primary, and two quick changes closed its subscribers. It now remembers each one.
- In gateway seed 261, a shared link was reset at 3.03 s while its replies were stalled, and the gateway gave it up only at 5.0 s. A client joined it at 3.36 s, was confirmed without the hub, and was closed when the hub answered. The gateway cannot know what that client has missed. The judge allows a close if the subscriber's link was harmed, but had booked the harm before the client came. It now books such a reset again when the stall ends. An excuse for a message published in between was tried first, and did not fit the seed.
- With the hub's shard down, a waiting `PUBLISH` hid a healthy shard's request behind it, which then waited for `--doubt-time`. It now counts as a command with no key, as it did in 0.3.1.
- A gateway that was behind at a hand-over passed on a key's deletion before its earlier writes. It now closes the subscriber. Holding the new primary's events back would keep the subscriber, but needs a bounded buffer.

## What is left

A gateway of 0.3.1 asks the hubs of level 4 for its counts, and holds each subscription at two nodes. So at level 5 its own `PUBLISH` can count too few, and the roster counts its subscribers twice, until it is upgraded. The fix would have every primary pass that question on to the hub.

## What stays possible

- **A hub that moves when its shard is down.** The hub's slot is one constant. The map could name it, and a change could close all subscribers, who then fill a new roster. A new log would need to know which kept messages the old one had taken, or follow them with a notice of loss.
- **Writes with messages in a gateway's pipeline.** A transaction's question goes beside it, and the trail orders messages across shards. Only `ONCE` with a `PUBLISH` asks first.
