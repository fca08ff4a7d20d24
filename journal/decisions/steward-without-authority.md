# Healing is planned by a steward with no authority

**The cluster's state:** Plan healing on one node that safety does not depend on.

## Problem

Spares, borrowing, rack repair, spreading primaries, pacing catch-ups and resharding all need a view of the whole
fleet. The cluster has no leader, and should not gain one that safety depends on.

## Options

Neither alternative was built; they lost on paper.

- **Every node computes the same plan and does its own part.** No messages are needed. But maps differ for a second or two
  after a failure, which is when plans matter, so two spares pick one shard and pacing has no single count. And the planning runs
  on every node at every change: 540 times the work, during the storm.
- **An elected planner with a stored plan.** Consistent, but it is one more register, with its own failover and recovery.
- **The first live seat plans, from the map alone, and only suggests.** Chosen. Each suggestion names the version or epoch that it was made
  for, and every change that matters is a ballot judged by the shard itself. A wrong suggestion costs a needless copy.

## Where "only suggests" was not enough

A node that obeys a suggestion may discard data, and that is not a ballot.

- After a cold start the steward's map comes from its disk. By that map a node that holds the only good copy can look surplus.
  So the steward must be a *seated run*: it has then passed a renewal, and knows all that was chosen before it.
- The simulator found a new shard whose only node restarted. The steward, with no record of the shard yet, told the node
  to found it again, and the node emptied itself to do so. A node now never discards a shard's own data to found it.
- Two seeds in 9,000 lost acknowledged writes. A node claimed a new shard's first record, was sent to form another before it knew the
  outcome, and kept its copy id since it was still empty. When a later ballot confirmed the first claim, two records named one copy, and the
  node switched back and dropped the slots that it had taken in. A node now stays put while a claim of its own is unsettled.
- A restarted node took its shard from its copy's first report, which can come before the disk has been read. Its saved map, a few
  seconds old, called it a spare, so it discarded an in-sync copy. Data on disk now outranks the saved map until a live steward speaks.
- A joiner that was told to be a spare discarded its data while its admission was in flight (1 seed in 200; in one it was the only in-sync
  copy to survive a power cut). Waiting a while would only narrow that, and so would a ballot of its own, since the primary may claim
  after it. The node now asks its primary, which answers once it has seen the new wish and has no open claim that names the node.
- Whether an in-sync replica wanted to leave was first inferred from its entry naming another shard, or none. A node that has only just
  joined names none. It is now an explicit flag.

## Extra seats

With one seat a shard, four shards on three racks put half the roll in one rack, and so does any small cluster after
one failover. Hand-overs would repair that, but only after the 10 s of calm that they wait for, and with four shards never. The
wanted roll therefore takes extra seats from the lighter racks until a majority outlives any one rack. That needs only a
renewal, which pauses no client.
