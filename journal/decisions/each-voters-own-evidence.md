# Each voter's own evidence

**Failure detection and failover:** Each voter's own evidence.

## The problem

A node is FAIL only once a majority of the voters cannot reach it. [Rounds](rounds-through-a-coordinator.md) broke that: one teller checked a suspect, and its host's voters reported on its word.
A model tester cut a primary from its replicas and from the 15 tellers of 60 voters, and the primary was declared FAIL.

Reading the older path found two more cases. A voter took a relay's word for a closed port. And a voter that was asked by a relay about a silent rack could report in the very turn in which it sent its first probe.

## Options

| Option | Result |
| --- | --- |
| Count one report for each teller | It is right, but with three seats to a host the tellers are never a majority |
| Each voter checks one node of each suspect host | It is wrong. A dead neighbour says nothing of a live process, and a firewall may bar one port |
| The teller checks first, and its voters check what it has confirmed | It is right, but the two waits add up: 50 ms more for a rack, and 180 for a host |
| Each voter checks each suspect at once, and the teller only carries messages | Chosen, as rule E1. It is what a small cluster does, and it deletes the teller's sifting |

A relay's word that a port is closed now only makes its neighbours knock. A report of silence waits until the voter's own first probe has gone unanswered for 25 ms at least.
The switches `E1_teller` and `E1_relay` bring the two faults back. Each then has a node declared FAIL with 12 of 48 voters cut off.

## What it costs

The least that the promise allows is one knock for each suspect from each voter of a majority. That is 91 at 540 nodes, where the tellers sent about 33. All of them meet at the few dead hosts.

`simulate --lose-rack kill --capacity 20000 --latency 5000` has five dead hosts that each take 20,000 packets a second. The outages are for seeds 1 to 3.

| Who knocks | Outage, ms | Link packets in 3 s |
| --- | --- | --- |
| The tellers, which was wrong | 125, 125, 115 | 36,500 |
| Every voter | 160 for seed 1 | 56,200 |
| **At first a majority and a tenth of the roll, different ones for each suspect** | 145, 165, 145 | 48,400 |
| A majority and a sixteenth, and tellers gather reports for only 2 ms | 145, 165, 150 | 47,800 |

The simulator overstates this cost. It queues a knock and its refusal at the same moment, and adds the two waits, although they would overlap.
Silence is still put to every voter, since a second try would cost a whole further wait.

The new timing exposed an older fault. When every round was lost, a new request could wait a second for its first round, and only then be given up. It is now given up after the usual patience, whether or not it was put.

On one quiet 32-core machine, with 540 nodes in three zones, the two builds ran alternately. A frozen zone took 358, 346 and 395 ms before, and 408, 423 and 478 after. The survivors used 7.6 to 9.5 processor seconds
in the first half second before, and 9.2 to 11.4 after.
