# Many ballots in one round

**Failure detection and failover:** Put many shards' ballots in a few rounds.

## The problem

Each shard that a lost rack touched asked every voter and told every node, so the work grew as the square of the cluster. On 77 four-core servers with 1,540 nodes, release 0.2.1 took 703 and 1,880 ms for a killed rack.
[The draft of 0.3.0](../prototypes/draft-0.3.0.patch), with a coordinator, took 365 and 750. [A prototype](../prototypes/fewer-wake-ups.patch) on top of the draft won on one machine, and lost on those servers, with 806 and 1,228.
So the draft's coordinator was rewritten for today's rules, as [the design](../../docs/dev/design-rounds.md) describes, and the prototype's steps were left out.

**It cut the datagrams by half and the processor time by a third. On one machine it did not shorten a killed rack's outage at 540 nodes, and it has not run on real machines.**

## Options

| Choice | Options | Result |
| --- | --- | --- |
| Who writes a take-over | In the draft, the heir wrote it in advance and the coordinator chained both phases. Or the coordinator carries the ordinary `Prepare` and `Accept` | The second. It costs one round trip to the heir, and `ShardController` did not change at all, so R5, marks and every later rule of succession hold with no second path |
| Who declares FAIL | The coordinator, which needs withdrawals and its own sample; or the watcher, from the seats in a `Ruling` | The watcher. Its sample, its wariness and its last word stay as they were |
| After a refusal | A new ballot; or the same epoch, asked directly | The same epoch. `models/rounds.pml` checks that the two kinds of answer may be counted together |
| Whole records or motions | A record has about 100 bytes, and a motion under 20 | Motions, as mere compression. With one node on each host, whole records would pass 1 MB/s at the coordinator, by arithmetic |
| Small rolls | Always coordinate, as the draft did; or only above 24 seats | Only above. A small roll would gain two hops for nothing |
| A silent rack | The draft's new detector; or today's, with the coordinator summoning the heirs | Today's. A summoned heir waits 15 ms in place of 50, and a teller waits once for all suspects of the rack. The shortest stall that can cost a FAIL is still 115 ms, but such a stall now fails more of the rack's primaries |

Asking only a majority and 30% more is deleted. A cluster at level 2 therefore asks every voter until its upgrade ends.

## The draft's three faults

| Fault | Now |
| --- | --- |
| A teller probed a closed port as well as knocking | Tellers use today's `IndirectProber`, in which a knock holds back the probe |
| A case kept its first sign, so tellers waited out a silence although the port had since closed | A suspicion whose port closes is asked again at once |
| A renewal that overlapped a frozen rack held up the take-overs | A driver whose pre-vote finds a seat silent waits 180 ms, and gives way if elections have begun. If the driver itself is FAIL, the first live seat finishes at once. Coordinators tell their petitioners of the new roll |

## Mistakes

- **Petitions and bulletins first went by the clock.** With 1,500 packets a second for each host and 20 ms of latency, 210 simulated nodes took 2.9 to 3.2 s over a killed rack, where the relays took 0.6 to 1.1.
  Spacing bulletins by the rounds' round trip gave 1.7 to 2.4 s. Spacing repeats by the probes' round trip, and rounds by half of their own, then gave 0.9 to 1.2 s. So the coordinator's link still makes it a little slower than relays there.
- **With 89 of 180 primaries dead, several coordinators in a row were dead too**, and the outage was 0.29 s. A petitioner now knocks at once on each later coordinator, and a round whose answers stop is repeated after 10 ms.
- **Two benchmark calls at 1,500 nodes timed out**, because the harness asked every node for its whole status.

## In the simulator

`simulate --lose-rack` at 540 nodes, one run each, before the changes of pacing. Datagrams cover three seconds, with routine probes.

| The rack | Before | After |
| --- | --- | --- |
| Killed | 25 ms, 85,164 datagrams | 25 ms, 39,321 |
| Paused | 190 ms, 109,039 | 150 ms, 52,152 |

## On one machine

`TMPDIR=/dev/shm bench/failover --shards 180 --racks 7 --hosts 10 --rate 0` ran on a quiet 32-core virtual machine. The figures are the prober's longest gap in milliseconds, one for each fault, and include its own 20 ms.
These are single runs, and the earlier release was not run beside them. [A patch](../prototypes/round-switches.patch) has the switches.

| Build | Killed | Its return | Paused | Its return | Extra processor seconds in the first 0.5 s |
| --- | --- | --- | --- | --- | --- |
| Routing by changes, with the coordinator switched off | 152, 152 | 513, 426 | 342, 272 | 301, 289 | 4.6 and 4.7 |
| With the coordinator | 157, 145, 151 | 419, 307, 307 | 247, 259 | 142, 153 | 2.6 and 3.7 |
| With [cheaper news](routing-by-changes.md) too | 171 | 450 | 235 | 182 | 2.8 and 3.2 |
| The same, with bus threads at ordinary priority | 143 | 297 | 250 | 140 | 2.7 and 3.5 |
| The same, with bulletins 32 ms apart in place of 11, and a FAIL told only with its record | 141 | 385 | 270 | 179 | 2.8 and 3.2 |
| The same, with bulletins 32 ms apart and rounds 5 ms in place of 2 | 141 | 301 | 227 | 199 | 2.6 and 2.7 |
| As it stands: 22 and 4.5 ms, and one wait for a rack's suspects | 174 | 395 | 241 | 200 | 3.4 for the pause |

The last five rows cannot be told apart. With the last build:

| Fault | Outage | Aim |
| --- | --- | --- |
| A rack killed; paused | 174; 241 | 140; 200 |
| A third of the nodes paused (`--racks 3 --hosts 23`), five times with no rebalancing between | 361, 350, 450, 645, 600 | 240 |
| One host paused | 487 | 280 |
| A rack of 1,500 nodes killed: the last new primary's first write | 1,599 and 1,275 while the machine's host took cores away; 492 in another run | 700 |

No finished run had a wrong answer, or failed or dropped a healthy node. The runs at 1,500 nodes were cut short, so they have no prober's figure and no check of answers.

One host's outage is its 300 and 180 ms of waiting, which were left alone. For the rest the machine is the limit. In the 120 ms after a kill its cores were 86% busy, and the dying processes took a tenth of them or more.
The least work that a rack's loss needs is reasoned to be 0.2 processor seconds, so 2.7 is still over ten times that. Each bulletin wakes two threads of every node.

Later, 01a45114 and 5da3d9ab ran alternately, three times each with two faults of each kind, and with the same client. No answer was wrong, and no healthy node was failed or dropped.

| 540 nodes, ms | Before | After | Target |
| --- | --- | --- | --- |
| Rack killed | 196, 170, 253, 226, 142, 240 | 168, 132, 165, 118, 174, 114 | 140 |
| Its return | 252 to 576 | 251 to 366 | |
| Rack frozen | 264, 255, 253, 303, 264, 254 | 222, 220, 224, 222, 209, 222 | 200 |
| Its return | 192 to 294 | 126 to 195 | |

## What deserves a trial on real machines

All of these but the first are switches of [the prototype](../prototypes/fewer-wake-ups.patch), and none has been rebuilt for today's code.

1. Bus threads at ordinary priority. The time from a take-over to the client's write was 18 ms at the median against 29, in one run.
2. No gossip pulls while news is on its way. A killed rack still causes 1,750 pulls.
3. One host's nodes reading bulletins from shared memory, which would remove most of the wake-ups.
4. Overlapping the watcher's and the tellers' waits for one host, once real hosts' stalls have been recorded.

## Found and left

- A voter reported on its teller's word. A model tester cut a primary from its replicas and from the 15 tellers of 60 voters, and it was declared FAIL. [Each voter now checks for itself](each-voters-own-evidence.md).
- A seat that keeps refuting its FAIL through one remaining path keeps starting a renewal's wait again.
- The sweep for expired keys reads all 16,384 slots in every primary. That was 2% of a cluster's work at rest.
