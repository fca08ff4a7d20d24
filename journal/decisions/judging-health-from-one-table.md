# Judging health from one table

**Slow machines:** Judge copies from one table of evidence.

## The problem

A primary kept two lists of its followers, each with rules mixed into its upkeep. Every bar rose with the healthy copies' slowest waits, so in a noisy shard a machine that stuttered or had a slow disk stayed for good.
`simulate --scorecard .` was recorded first. The second card is from before the last change of the steady windows, which were 1.4 and 3.2 s. [The card before](../runs/scorecard-before.txt) and [the card after](../runs/scorecard-after.txt) have every row: median, worst, healthy copies dropped, writes in doubt or FAILs, and datagrams.

## Options

An earlier draft moved the judge to the bus thread. It made a stuck replica ten times slower to find, and never found a stutter at a peak either. So the rules stayed on the data thread,
and moved into one `Evidence` table and a `Judge` with no state. [The design](../../docs/dev/design-slow-copies.md) has them. One new rule replaced the rule for stutters: it compares a copy's quicker waits, which noise leaves alone.
Hosts are pooled through the records' lists of slow nodes, which costs no message. No timer went. The echoes' evidence is still on the bus thread, outside the table.

| Median of nine seeds, in ms; 8 ms to send a packet again | Before | After |
| --- | --- | --- |
| At a peak: a replica that stutters; has a slow disk; has 20 ms of delay | never | 2,165; 2,301; 4,590 |
| The same for a primary | never | 3,602; 2,954; 5,664 |
| Tiny buffers and a slow disk: replica; primary | never | 1,386; 1,443 |
| A primary with 20% loss | 259 | 204 |

## Is any row worse?

Any change reshuffles a seed's schedule, and with nine seeds about 40 rows look worse and about 70 better. Eight of the worse-looking rows ran again with 45 new seeds, and the others did not.
Five were level or better. A replica with blocked TCP amid stalls had a worst case of 3.7 s against 1.7, and three healthy drops against none. Two of those were FAILs of a stalled host, and the third was not traced. Rare stalls of hosts cost 376 copies against 347.
The peak's noise cost 23 against 13, of which 19 against 11 came from the unchanged rule for silence. So "no row is worse" is not shown.

Those three rows later ran with 90 seeds from 100 on, and with the same noise for every build.

| Row, with 8 ms to send a packet again | Before the table | With it | After the fixes below |
| --- | --- | --- | --- |
| Blocked TCP to a replica amid stalls: the worst time, and healthy drops | 4,301 ms, 7 | 3,836 ms, 6 | 3,836 ms, 5, before the last fix |
| Rare stalls of hosts: copies dropped | 719 | 740 | 703 |
| The peak: copies dropped | 40 | 46 | 44 |

The fixes are those of [brief stalls](../bugs/failover/brief-stalls-hide-a-sick-machine.md), and one more. The answers that a stall had held up overtook each other, and their passing gaps counted as lost echoes.
The peak is still worse: 125 against 94 in 250 further seeds, before that fix. Nearly all of those copies go as the noise begins, most of them for a silence of 50 to 100 ms. That rule is unchanged, and the cause was not found.
Dropping a follower for its echoes only once they are proved lost gave 36, but a capped replica then stayed for up to 1.6 s in place of 0.45 s.

The fixes for brief stalls made 64 of the card's 450 rows better and 8 worse, by nine seeds. A median counted if it moved by a tenth, a worst case by a fifth, and drops by one.
One of the eight ran again after a further fix: 1% loss everywhere, with 200 ms to send a packet again, cost 12 copies against 9 in 30 seeds.

## What failed on the way

| Try | What the scorecard showed |
| --- | --- |
| One copy's lower quartile against another's | When noise began, one crossed first: 78 sound copies went when all disks became slow. It is now held against the other's median, and must hold in the last quarter too |
| A primary steadily slow for 0.95 s | 15 sound copies went at a peak, against 2. Several lags in a row last that long |
| A replica steadily slow for 1.4 or 1.6 s | One sound copy went in 22 minutes of the peak |
| A hung disk must outlast four times the other's longest sync | Slower amid stalls of hosts. It now goes by the other's last sync |
| On probation, a copy's median against the others' base | A seed kept a sound copy out for good, where only some rounds needed a sync |

## Busy hosts flapped

On virtual machines that lost 12 to 45% of their time to other tenants, 560 nodes dropped 287 copies as slow in about three minutes, and 1,540 nodes dropped 1,101 in one run. A typical reason was 14 ms against 4. The copies were soon back,
and each drop and return was a ballot. Those hosts really were slower, but the drop saved 10 ms and left the shard one failure from a stop.

Most of the reasons lay just over the bar of the steady tests with a factor of two or three. Those tests now also need an excess of three margins, or 15 ms, which keeps a delay of 20 ms within their reach.
By the logged figures, 98 of the 287 and 549 of the 1,101 would still have crossed a steady bar at that moment. More would have crossed one later, and the real machines were not run again.
The same floor for every steady test would spare more. But a capped replica answers in 12 ms against 1.3, since the load adapts to it, and it would then stay.

## The lossy primary

A story's limit of 0.5 s was missed in 9 seeds of 600, with 200 ms to send a packet again. There were two causes. The examination began only once a stalled stream had counted two losses, though the primary's own echoes had shown them
200 ms earlier. And lost echoes counted only as late groups. With both mended, 2 seeds of 1,200 missed it. In those two the conviction came so early that the loss did not yet count as proven, so the hand-over got 400 ms. That was mended too, and then none of 1,200 missed it. One of them still dropped a healthy replica.

A lossy primary also blamed one replica, because the other link's losses were diluted by its clean packets from before. And its heir ended two probations when it needed one copy. Each has a unit test.

## What is left

- In the sick drills, four at a time on three cores, 13 of 16 passed. In the other three, sound shards' writes often took 78 to 238 ms. A stutter was then found after 2.3 to 3.1 s, which is later than the drill allows, and one capped replica stayed for the 2.5 s of its watch.
- In a full run of the tests, where sound shards stalled for 1 to 9 s, five sick drills failed. Sick nodes returned, and a disk with 50 ms syncs stayed. Those were not traced.
- A shard's only replica with a very slow link still displaces its primary. Telling the two ends apart needs a test of TCP to a third node.
- A rack that is cut off host by host still costs healthy copies: 29 in nine seeds, against 35.
- With tiny buffers, six of the eleven open plans still fail under some timings. In the two that were traced, the sick node was out in 2.4 s, and the queue of writes took too long to drain.
- A starved primary whose bus thread is prompt stays at a peak.
- A copy that was drained or lent still serves probation. [A patch](../prototypes/no-probation-after-leaving.patch) ends that, but with it a story no longer caught its broken rule, and the run first differed at a loan. Probation may be what keeps a lent copy from being admitted again before it has left. A node that restarts [no longer does](../bugs/failover/planned-stops-lengthen-probation.md).
