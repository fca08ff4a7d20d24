# What a receipt proves

**Subject:** A receipt alone vouches for no folder, and counts only beside a running copy of every shard.

## The problem

A voter keeps a receipt for its table in shared memory, and a majority of receipts made a renewal warm. But a receipt proves only what last ran on its own host. A model tester killed three nodes, took snapshots of two disks, ran the disks on other hosts, and put the snapshots back at the first hosts. Those two served the old value, though the third node was intact and only slow.

The first hosts then hold the same bytes as after a plain `kill -9` with one node that stays off. No rule can serve in one case and wait in the other, so that case must wait.

## The options

`models/receipts.pml` has three nodes, disks that move, and snapshots that no seal or beat exposes.

| Option | Result |
| --- | --- |
| Receipts are enough, as in 0.3.1 (`BREAK_R1_VOUCHES`) | Loses a write (0.85 million states) |
| A receipt never counts, as a model's study proposed (`DRAFT_R1_NEVER`) | Sound. But in a cluster of three with one dead node, any restart of a second would need an operator, though the third never stopped |
| Receipts count beside one running voter (`DRAFT_R1_SEATED`) | Loses a write (0.2 million). That voter may belong to another shard, and the forgotten history went on without it |
| A running copy is enough, with no receipts (`DRAFT_R1_WITNESS_ALONE`) | Loses a write (1,685 states). The copy was cut off and deposed, and the voters forgot |
| Receipts expire, and a node with none waits that long | Not built. It rests on clocks, and slows every power cut |
| The folder names its host, so that a moved disk is known | Not built. A moved disk cannot cancel the receipt that it left, and a moved cluster must run |
| **Receipts count beside a running copy of every shard** | Chosen (1.8 and 0.3 million states). Receipts show that any forgotten renewal was cold, and a cold roll changes no record behind a running copy's back |

That argument had a hole, which `DRAFT_R1_SEALED` shows. Moved disks can finish a renewal that running voters began, and its value is warm. So receipts do not count once a voter is sealed by a driver that does not answer.

## What the simulator added

The first form was safe, but often cold for no reason. The simulator's check that a cold renewal has a cause found four ways.

- A restarted voter is trusted within milliseconds, so its answer and one other made a cold quorum before a running majority had answered. One killed node was enough. A driver now waits 5 s while a warm renewal is in sight.
- Any rival driver ruled the receipts out. Now only one that is gone does.
- A driver's own seal counted as a rival's until its own answer had been saved.
- A driver counted its seals on from the last roll, so the numbers before its first looked like those of lost rivals.

## The cost

| After `kill -9` of | Before | Now |
| --- | --- | --- |
| A node, rack or zone, with most voters running | No wait | The same |
| Most voters, while each shard keeps a running copy | No wait | Up to 300 ms more, to judge the folders |
| All nodes, which all return | No wait | The shards compare their logs first, and epochs jump as after a power cut |
| All nodes, of which one stays off | No wait | That node's shard waits for it or for an operator. For a spare, every shard does |
| A clean stop of a recovered cluster that has not forgotten the nodes which it left out | No wait | `restart-wait`, as after a power cut |

Two stories expected the last two rows as they were. A receipt that shortened the wait for left-out nodes alone would have kept the last. It was rejected, since a replacement at such an address may have the only intact folder.

The proof takes it that no cold roll goes on without a copy that is still running. `quorate recover` and a new node at that copy's address can do so. A loss then also needs moved disks, snapshots at their first hosts, and silence from every node that knows better.

## Tests

`test_receipts_do_not_vouch_for_snapshots_that_return_to_their_hosts`, the story of `F3_receipt`, and for the cost `ARackThatRunsOnVouchesForOneThatRestartsBesideADeadOne` and `AfterEveryNodeIsKilledOnlyTheShardOfASilentNodeWaits`.

## The wait for a warm renewal could go on for ever

Seed 100002092, one of 1,840 in a sweep, lost its roll. Two of three nodes were killed just after they had dropped the third.
A pre-vote shows no accepted records, so it looked warm, and that started the driver's wait anew. The seal then showed the record,
the driver waited for 10 s, and a rival outbid it meanwhile. A wait that has begun under a seal now outlasts later pre-votes.
Two other cures were weighed and not built. Never starting the wait anew in a pre-vote would let an old deadline make a renewal cold at its first answers.
Not waiting when an accepted record has no running copy would leave the same duel where such a copy is only silent.
