# A failover on a full network

**Failure detection and failover:** Keep candidates from outbidding each other, and probes from starving ballots.

## The problem

f9080fb ran 1,500 nodes on 42 servers at 200,000 ops/s, the setting in which 56c292e lost a rack in 1.58 s at worst. Five kills cost 2.3, 2.4, 5.8, 13.6 and 10.6 s, and two pauses 12.9 and 12.1 s.
One shard was promoted 10.9 s after its primary died, and four healthy nodes were declared FAIL. Nothing was lost.

The runs differ in more than the code. This one synced every write, so the servers were 84% busy and 9% stolen before any fault. Its faults came every 14 s to save machine time, where the
rebalancer needs 10 s of calm, so the sixth rack led 175 shards and not 71. But even the first kill, with 72, was slower than the old worst.

The events showed two things:

- **Single primaries fell silent on the bus, again and again,** while their streams still moved. The median node sent 8 KB/s before any fault, against 1 KB/s when idle.
- **Candidates outbid each other.** Shard 14's three copies stood 38 times in ten seconds. The record that won in the end was the first ballot's.

## Echoes

`simulate --lose-rack kill --nodes 210 --latency 20000 --queue 1000 --capacity N` showed that the changes for this release had made the network's limit come sooner. At 1,500 packets a second for each host it sent 107,000 echoes, which 56c292e
does not have. When a rack dies, every stream that it touches stalls, so its candidate examines the primary with 1,000 datagrams a second. That delays more streams, whose candidates join in.

Each cell is the worst shard's outage in seconds, over seeds 1 to 5 (1 to 3 for 56c292e). "Down" means that some shard had taken no write after 10 s.

| Change | 1,700 | 1,600 | 1,500 | 1,400 | 1,300 |
| --- | --- | --- | --- | --- | --- |
| 56c292e | 1.3 to 1.6 (two seeds, with a longer queue) | 2.5 to 3.0 | 7.6, or down | down | |
| f9080fb | 0.6 to 1.6 | down in 3 | down | down | |
| No rack polls while wary; or rarer after a slow answer; or fewer probes of a suspect; or a longer backoff | 0.6 to 1.6 | down in 2 or 3 | down | | |
| Echoes spaced by an eighth of the control's round trip | 0.4 to 0.6 | 0.5 to 1.6 | 1.0 to 4.2 | | |
| By a quarter | | | 0.8 to 1.6 | 1.7 to 9.7 | down in 4 |
| **By half (7b4fd1e)** | 0.4 to 0.7 | 0.5 to 0.7 | 0.8 to 1.4 | 2.0 to 5.6 | down in 3 |
| By half; any failure ends examinations; voters probe less while answers are slow (dfbd7c8) | | 0.5 to 0.7 | 0.6 to 1.2 | 1.1 to 1.7 | 1.5 to 6.7 |

The first guesses, in the third row, were all about probes, which are most of the traffic in a collapse. They are its effect.

The last row was landed, and a model tester's review took two thirds of it back within ten minutes. Beside a spare that restarted every 1.3 s, 13 of 20 sick primaries were never replaced, against 1. A node that lost 45% of its
datagrams was declared FAIL 165 times in 100 seeds, against 86. Those faults are likelier than a network within a tenth of its limit.

Spacing alone let an examination whose echoes were all lost last 19 s, which a story caught. So one ends when the control's round trip passes about 200 ms.

The price is that a sick primary is found later on a slow network. With a round trip of 20 ms, the 36 echoes of the quickest verdict take 360 ms and not 144. That is arithmetic, and was not measured.

## Rivals

A later candidate believed an earlier one's word for only 1.5 s, since that one may be deaf. After that only a random backoff of up to 640 ms kept them apart, which is less than a slow ballot takes. Slow ballots alone did not start a duel in the simulator.
Losing every `Accept` for 2 s did, because both candidates then stand, and a renewal leaves their first claim in doubt. Each cell is the time from then until every shard takes writes, over ten seeds. Each ballot message takes from once to twice the delay.

| Change | 100 ms | 200 ms | 400 ms |
| --- | --- | --- | --- |
| f9080fb | 2.4 to 4.3 s | 6.7 to 11.5 s | over 20 s |
| The backoff doubles twice more | 2.4 to 5.0 | 5.9 to 10.5 | 15 to over 20 |
| An outbid later candidate waits 200 ms, and twice as long each time | 0.7 to 4.0 | 3.1 to 12.4 | 9.8 to over 20 |
| It waits six times as long as the refusal took, and a tie counts | 0.7 to 5.1 | 1.5 to 8.6 | 3.1 to over 20 |
| **The rebalancer waits likewise (dfbd7c8)** | 0.7 to 0.9 | 1.5 to 1.6 | 3.0 to 3.2 |

The fourth row did not move with the factor or the cap, which gave away the third rival: the rebalancer, which settles records that a renewal left in doubt. The first candidate never waits, so one of them always makes progress.
A wait that follows the refusal's own delay costs a fast network nothing.

## What is left

Neither fix has run on a large fleet. A network past its limit still collapses, and this code still sends more than 56c292e once it does: 55,000 pre-votes against 300 in one such run. A primary that settles its own record does not give way to a candidate.
