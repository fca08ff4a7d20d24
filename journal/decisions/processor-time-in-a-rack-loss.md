# What every node does for every failover

**Failure detection and failover:** Cut the work that every node does for every failover.

## The problem

[Couriers](couriers.md) cut the packets of a rack loss, and the simulator then promised 0.155 s at 1,500 nodes. The first real run, with 71
nodes on each of 21 four-core machines, took 12 and 13 s. It did recover, which the code before couriers had not. But over 400 healthy nodes were suspected, and
some were declared FAIL. The simulator charges nothing for processor time, and the machines were 95% busy.

At 540 nodes on the same machines a kill cost 0.57 to 0.78 s, of which 0.25 s or more came after the last take-over.

## Wrong guesses

- **The client's map refresh.** Timestamps in the generator put the new map 60 to 75 ms after a take-over at the median, and 200 ms at worst. The
  worst shards were late for every generator at once, and their heirs were on the same two or three machines.
- **Packets again.** That was true at 540 nodes, where the tunnel's thread was 97% busy during the failover. At 1,500 it was 40% busy or less.
- **One machine will show it.** 540 nodes on 24 shared cores gave outages of 3 to 17 s that followed the other work on that machine.

## What the profiles showed

`perf` on one server, for the 0.6 s after a kill. The figures are shares of the whole machine. Its hosts file had 1,000 lines, and the second column
was taken after names were paced.

| | 540 nodes, 26 on it | 1,500 nodes, 60 on it, with no clients |
| --- | --- | --- |
| All bus threads | 16% | 63% |
| Building the routing snapshot | 4% | 31%, and 5% more in the data threads |
| Bus threads' time outside their loop, taken to be name look-ups | 4% | 12% |

**Routing.** Each node rebuilt its whole snapshot as often as its pace allowed, 22 times a second at 1,500 nodes, with eight hash look-ups for each
node in it. The pace holds that cost at a few percent of a core for any size of cluster, which is harmless until 60 nodes share four cores.

**Names.** An answer is renewed when it is used and is over a second old. In a failover a node speaks to every host, so every node looked up every
name at that moment, on new threads with the bus's raised priority. With DNS, that is nodes times hosts queries at once.

## Options

| Option | Verdict |
| --- | --- |
| Renew ten names a second at most | Chosen. Names that are new or have never resolved do not wait |
| Two look-ups a node in the rebuild | Chosen |
| Replicas rebuild at the slow pace, unless their own shard changed | Chosen. A client that asks a replica for the map may get one that is 160 ms old at 540 nodes, where it was 16 |
| Rebuild only when a client asks | Cheapest, but the first answer from any node is then stale, and a client that changes its source is sent back to the dead primary. Not built |
| Patch the last snapshot | A second way to derive the same thing. Not built |
| Name the heir in the map as soon as the primary's port refuses | Would overlap the clients' reconnection with the election. It is the next thing to try for the 0.3 s that still follows a take-over. Not built |

## Measured

More machines arrived between these runs, so the rows do not isolate the changes.

| Code | Servers | Load | Worst outage of each kill at 1,500 nodes |
| --- | --- | --- | --- |
| 5b874be | 21 | 100,000 ops/s | 13.4 and 11.7 s |
| Names paced | 25 | 30,000 | 3.2 and 3.2 s |
| Routing too | 49 | 200,000 | 0.55, 0.65 and 0.77 s |
| The same (6abb166), and a history check that worked | 42 | 200,000 | 1.08 to 1.58 s, in five |

The last two rows differ by twice. The second had a sixth more nodes on each machine, and 10 generators in place of 14. That is how near these machines are to saturation.

At 540 nodes on 42 servers and 2,000,000 ops/s, a first kill cost 0.39 s, and [the series of five](../runs/scale-at-56c292e.md) 0.47 to 0.55 s.

## The history check failed, and was wrong

At 1,500 nodes `drill observe` reported outages of 109 and 137 s that the generators did not see. Its 8,000 clients each kept up to 12 connections,
and it had run out of descriptors: its refusals read "cannot resolve". Its clients now share out the limit.
