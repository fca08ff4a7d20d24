# Brief stalls hid a sick machine

## The problem

In a full run of the tests, the drill `sick-primary` kept a stuttering primary for 1.7 s, against a limit of 1.1 s. Beside compilers, six runs of that ailment alone took 1.2 to 2.4 s.
A build that logged every slice and echo showed why, and found three more faults.

| Fault | The evidence | The rule now |
| --- | --- | --- |
| A tail of 15 ms puts the bar at 75 ms, so stalls of 80 ms, a delay of 20 ms and syncs of 50 ms all pass under it. Only the steady tests were left, which take 1.4 to 2.3 s | Echoes took 0 to 80 ms, against 0 to 1 ms to the other replica. The floor was 152 ms, from one stall as the load began | Four stalls in a row are a stutter, whatever the bar. A copy that is seven times slower than a prompt one needs 0.6 s |
| A packet that was sent again needlessly counted as a loss for the next 500 packets, which made the limit for silence 650 ms | With no loss at all, a link had "lost" one in 6 to 18% of its slices | The count falls again when the kernel's does |
| A stuck primary is given five times the bar, but the examination ended after 0.8 s | A bar of 170 ms, and a primary with blocked TCP that stayed for 1.8 s | The examination outlasts its patience |
| Brief troubles lengthen a primary's pause between requests, so it kept quiet about a lasting one | A capped primary first asked after 0.6 s. In a story, a stuttering one stayed for 3 s despite the new rule | A trouble that lasts 300 ms, after rounds have been prompt, ends the pause |

The truce was a wrong guess: it held in none of the traced failures. Two more faults were not seen in a drill. A primary's own stall of 200 ms counted as a follower's silence, and ended a sick copy's probation.
And a model tester found that one pause of 250 ms convicted a primary if it began during an examination: 5 of 60 runs, and none of 120 since.

The drill had a fault too. Its network is one thread, which waited its turn among the compilers. At a load average of 400 to 640 its queues grew to seconds, and 5 drills of 48 failed because sound shards took no writes.
It now runs at a real-time priority. The drill's limits rise with the noise that it measures, so that makes them tighter.

## What failed on the way

The counts are healthy copies dropped in 18 seeds of the scorecard's rows of noise.

| Try | Before → with it | So |
| --- | --- | --- |
| Seven times slower for 0.6 s, whatever the other's time | Swells: 2 → 14; the peak on shared hosts: 2 → 18. These two include the next three tries | Where queues form, sound machines differ that much. The other must be within the margin |
| The same, over slices that one stall can fill | Stalls of data threads: 52 → 76 | Steady slowness now needs more than one stall |
| A stall ends with an answer four times quicker | Two false stutters in 12 seeds of the peak | Eight times |
| Any 300 ms of late rounds end the pause | Twice the datagrams where rounds take about the margin | The rounds must take three times the margin |
| A young tenure's tail is the better of its first two seconds, not the worse | The peak on shared hosts: 2 → 7, all as the noise began | Left as it was, since the new rules need no tail |

The scorecard's noise used to draw from the simulator's one stream of random numbers, so any change gave every row other noise, and about a fifth of the rows looked worse. It now has a stream of its own.

## The drills before and after

Both builds ran `tests/drills` twice, at the same time, at a load average of 130 to 320 on 32 cores. Before, 8 tests of 140 failed and two more met the known issue. The five tests of broken servers were left out there.
After, all 150 passed. An earlier build with these fixes passed 299 of 300. That failure was the test's own: it did not know a node's words for a log whose whole end is lost.
The shares of the drill's relay and of the rules in that gain are not known. In 48 sick drills, where sound shards' writes often took 13 to 43 ms, no node needed more than 0.55 of its limit.
