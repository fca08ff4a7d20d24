# A joiner that makes no progress

**Slow machines:** Replace a joiner that makes no progress.

## Problem

With packets over 1,400 bytes dropped to one replica and one spare, and the other replica dead, a shard refused writes for as long as the fault
lasted, beside two idle spares. Both choked nodes answered every probe, so the rebalancer counted three copies. Two racks cut from each other
did the same to an evicted replica, and the shard never borrowed.

## Who can tell

| Judge | Verdict |
| --- | --- |
| The rebalancer, by a deadline | A full copy of 17 GB takes 50 s, so any safe deadline is far too long |
| The primary | It knows nothing of a joiner whose greeting never arrives |
| The joiner | Chosen. It knows what it has received, and gossip carries one flag |

"Any frame" is not progress: each new link brings a small welcome before it chokes. It takes 16 KB, or a batch that shows the copy to be level
with the commit mark. The second case keeps an idle shard's joiner, or one on probation, from looking stalled. The clock pauses, and does not restart, while
the node waits for its turn to rebuild, or a loop of failed rebuilds would never add up to 3 s.

## What else it took

- With racks cut, the best placement is in the same rack as the stalled node, and stalls too. So likeness to a stalled joiner now counts before placement.
- The rebalancer may itself be unable to reach the node that it picks. Repeats also go by way of a random third node.
- If the primary is at fault, every joiner stalls. A shard keeps only a few, and a freed one is passed over for 30 s by shards that have stalled joiners.

The first tests choked a replica and killed the other at once. All of the primary's followers were then late, so it handed over, to the choked
one, and the tests waited for the wrong nodes. They now let the eviction happen first, as in the report.
