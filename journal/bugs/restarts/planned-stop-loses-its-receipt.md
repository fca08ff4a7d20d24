# A planned stop and one death take a shard down

**Found by** a model tester, as a lead, and then reproduced 4 times of 4. Release 0.3.0 has it too. It is open.

**How it shows.** In a cluster of three nodes, one node gets SIGTERM, another dies, and the first is started again. The shard then waits for the dead node, though its primary never stopped. With `kill -9` in place of SIGTERM, the shard serves.

**Cause.** A clean stop removes the voter's receipt unless another seat has already failed. The restarted voter then does not count, the renewal is cold (R1), and R5 ends the primary's copy.

**What failed.** A voter kept its receipt at every planned stop. That ended the outage, in a story and on real processes, and it was undone, because a model tester then lost a write 3 times of 3.
All nodes got SIGTERM, their disks were snapshotted, and the disks ran on other hosts. Two snapshots were later put back on the first hosts, whose receipts still matched them, so nobody waited for the intact third node.

**The same loss after `kill -9`** is older, and [has since been fixed](../../decisions/what-a-receipt-proves.md). The first hosts hold just what they would hold if all three nodes had been killed there and one had not returned, and in that case the shard is promised to serve. So the fix gave that up.
A stale receipt also makes a current folder that has moved away and back count as an older one, which loses nothing.

**Tests.** In `tests/known/bugs/`: `restarted_replica_takes_a_live_primary_down.py`.
