# A budget for a full network

**Failure detection and failover:** A budget for a full network.

## The problem

Each host had a fixed budget of 3,000 datagrams a second, and only echoes waited for it. On a network that carries 700 it did nothing. A trace of ten seconds there had 116,000 probes, 58,000 questions
and answers about small changes of entries, 31,000 datagrams of examinations, and no take-over. Most probes were rack polls, and voters' checks of healthy nodes.

## What was tried

`simulate --lose-rack kill --nodes 210 --queue 1000 --latency 20000 --capacity N`, seeds 1 to 3. The figures are the worst outage in seconds, and a dash means over 10. Each row adds to the one above.

| Change | 500 | 700 | 900 | 1,300 |
| --- | --- | --- | --- | --- |
| None | Not run | –, 8.2, – | 8.6, 6.4, 5.0 | 1.1, 2.0, 1.8 |
| The budget shrinks when answers are very late. A node past it polls no rack and asks about no small change. Requests for an examination are repeated more slowly | Not run | –, –, 6.2 | 5.5, 5.8, 4.8 | 0.9, 1.8, 1.8 |
| A poll whose controls are silent backs off. A node past its budget watches no stranger | –, –, – | –, 4.5, 5.4 | 4.4, 5.7, 3.6 | 1.0, 2.1, 1.5 |
| Suspicions of silence go to a sample first, and answers gather for longer | –, –, – | –, 4.0, 5.3 | 1.1, 5.3, 3.9 | 1.1, 1.8, 1.6 |

All are kept. The last row has since spared suspicions of a silent rack, because one starved coordinator could otherwise send a whole rack's checks the slow way. The table was not measured again. Ballots, answers to probes and the probes within a shard never wait.

## What remains

A node learns that the network is full only from late answers, and the queues have filled by then. Seed 1 at 700 still has three shards down after 10 s, where all 70 were.
Healthy copies are still dropped, mostly because their streams miss the deadline by seconds.
