# How long to wait for a silent node

**Failure detection and failover:** Choose how long to wait for a silent node.

## The problem

A silent rack costs the node timeout, and the default of 800 ms (FAIL after 640) left no room for an outage of 0.75 s. Lowering it alone
also quickens the probes, and the healthy bus already cost 0.44% of a core against an aim of 0.3%.

## The shape of the wait

The wait has two parts: the watcher's silence, and then the voters' window. They were equal. Only the first guards against false
suspicions, and the watcher goes on listening through the second, so the sum guards against a false FAIL however it is split. The split is now
50% and 30%, which leaves room for three quick retries after a slower beat.

The simulator compared them on 180 nodes for a minute each, with 1% loss, up to 25 ms of jitter each way, and 20 stalls a second of 5 to
200 ms in some node's bus thread. Then it paused a rack. Each cell is false suspicions, false FAILs, and the time of the last ballot, for one seed.

| Timeout | Equal parts, beat of an eighth | Beat of a sixth, less wary (e89ac72) | 50% and 30%, beat of a quarter |
| --- | --- | --- | --- |
| 800 ms | 2, 0, 0.99 s | 6, 0, 0.74 s | 1, 0, 0.73 s |
| 600 | 33, 0, 0.84 | 61, 0, 0.59 | 31, 0, 0.57 |
| 500 | 147, 0, 0.73 | 161, 0, 0.51 | 79, 0, 0.50 |
| 400 | 253, 0, 0.62 | 269, 1, 0.42 | 144, 0, 0.42 |

## The lowest safe timeout

All with the middle column's schedule, every core busy and 1% loss, for 60 s each. That is far short of the 30 minutes aimed at.

| Where | Timeout | False suspicions | False FAILs |
| --- | --- | --- | --- |
| 78 nodes on five shared cores, 1,500-byte MTU, with no raised priority | 600, 400 and 250 ms | 0 | 0 |
| The same, for 20 s | 100 ms | 25 | 0 |
| 540 nodes on 105 machines, with a `PING` p99 of 130 to 350 ms | 500 ms | 14 | 0 |

A busy processor hardly matters, since the scheduler favours a thread that mostly sleeps. The network's queues set the limit. 500 ms is the lowest that
was tried on a real network, so the default is 600.

Later runs, with the chosen schedule, did not argue for less:

| Where | Timeout | Length | False suspicions | False FAILs |
| --- | --- | --- | --- | --- |
| 84 nodes on four saturated cores, 1,500-byte MTU, 1% loss | 600 ms | 30 minutes | 5 | 0 |
| The same | 400, 250 and 150 ms | 3 minutes each | 0, 2 and 0 | 0 |
| 540 nodes on 42 machines, at 2,000,000 ops/s | 600 ms | 10 minutes | 9 | 0 |

The busy loops ended part-way through the run at 150 ms. In the last row, pairs of machines lost touch for about 0.5 s several times. Only the voters' second opinion kept that
from being a FAIL. A paused rack there cost 0.86 s, with the last take-over at 0.52 to 0.62 s. Reaching 0.75 s would take a timeout of about 450 ms, which was not
tried on those machines. The lowest safe timeout on a real network is therefore not known.

## No fixed timeout suits a flooded network

At 1,500 nodes on a network that clients had already saturated, a rack loss pushed round trips to 780 ms, and two to four live nodes were declared FAIL even at
800 ms. False suspicions come before false FAILs, and each shows the voters how long an answer takes. So a voter now adds twice the slowest answer of
the last three seconds to its window, up to one timeout. The checks of a real failure start before the flood that it causes, and do not pay. In
the noisy simulation above they do: the last ballot comes after 0.69 s and not 0.57.

## What the shorter timeout broke

A test that pauses a primary until it is replaced got `INDOUBT` for its first commands, in place of redirects. A primary confirmed before executing only after 500 ms without a round,
and could now be replaced sooner than that. That limit is now half of the node timeout.

Timelines from real machines also showed most dead primaries checked twice. The second heir took the first for dead whenever a probe or a knock to it was in flight.
