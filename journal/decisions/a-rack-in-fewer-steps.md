# Failing a rack over in fewer steps

**Failure detection and failover:** Treat a silent rack as one event, and cut the steps before its ballots.

## The problem

At 56c292e, 540 nodes on one machine took about 0.4 s to get over a killed rack, and 0.65 s over a paused one. On 70 machines the first of
a rack's 80 ballots was over 20 ms after the first suspicion, and the last after 200. So there were two things to cut: the 480 ms that silence
had to last, and the work that queued up behind the first ballot.

## The roofline

For 540 nodes on 70 hosts in seven racks, a rack takes 26 primaries and 51 replicas with it. 60 hosts and 155 of the 180 voters are left.

| Step of a take-over | Round trips | Syncs |
| --- | --- | --- |
| The link's reset reaches the successor | 0.5 | |
| Its probe is refused | 1 | |
| Check, the relay's own knock, and report with promise | 2 | 1 |
| Accept | 1 | 1 |
| The other replica learns of it and says hello, and the first round | 2 | 1 |
| In all | 6.5 | 3 |

Only the two exchanges with the voters, the first round and their syncs are needed for safety. The rest is the price of knowing that the primary is dead.
An eviction needs 1.5 round trips and one sync. A direct client adds about three round trips, for the map, a connection and its write.

Each exchange with the roll costs every host a datagram in and one out, and the asker's host 60 of each. At 56c292e there were 180 before the last shard was back: 26
checks, and two phases for each of 77 ballots. With 77 broadcasts of news that is about 870 datagrams through each live host, or 44 ms at 20,000 a second.
There are now 103 exchanges, each with three quarters of the hosts, and 26 broadcasts: about 370 datagrams, or 18 ms.

## Options

| Option | Verdict |
| --- | --- |
| Hubs that gather many proposers' requests into one datagram for each host | Worked out, not built. Deaths are spread over tens of milliseconds, so six hubs sending every 5 ms save only about a quarter. One hub saves more, but its host must then pass 1,500 datagrams, four times any host's share now. Relays already batch at the receiving host |
| Proposers on one host share their datagrams | There are 1.3 to a host. Not built |
| A primary keeps promises in hand for its next ballot, as in Multi-Paxos | It needs no new rule. But each renewal voids them, and all 180 primaries would then ask again. Not built |
| Reserve the next ballot number for the primary (S16) | Chosen. It costs nothing in advance, and survives renewals |
| A report carries the promise (N3) | Chosen. The promise is given with the report and not with the check. That puts its sync after the probe, but a false alarm then leaves the primary's reserved number usable |
| Shorter timeouts for all | [Healthy machines lose touch for half a second](node-timeout.md). Not built |
| A short wait when several hosts of a rack are silent | Chosen |
| Derive that wait from a history of round trips | One pause would inflate it for a long time, and a sudden slowdown would come before the history knew. Controls that are probed alongside the rack measure the present, with no state. Not built |
| Ask fewer voters | Chosen, after a failure. See below |

The first idea for S16, odd numbers for primaries and even ones for the rest, is wrong: a second reserved ballot would jump over an even number
that a successor may have won. Spin finds that (`BREAK_S16_NEXT`), and also a roll that began with the shard's record in doubt.

## Measured in the simulator

`build/simulate --lose-rack HOW --per-host 8 --latency 5000 --capacity N`, where N is the packets a second that each host has to spare. The figures are the worst shard's
outage in seconds, for one seed or the range of three. Other work landed between the rows, and it made the second worse than the first.

| | Killed, 20,000 | Killed, 5,000 | Paused, 20,000 | Paused, 5,000 |
| --- | --- | --- | --- | --- |
| 56c292e | 0.110 | 0.405 | 0.535 | 0.620 |
| With `ack-after disk` and larger messages | 0.125 | 0.535 | 0.540 | 0.660 |
| Reserved epochs | 0.120 | 0.385 | 0.545 | 0.635 |
| Reports with promises, and racks' silence (edc9bb8) | 0.095 | 0.325 | 0.250 | 0.450 |
| News of evictions put off (85f6a3d) | 0.100-0.105 | 0.315-0.340 | 0.240-0.260 | 0.420-0.485 |
| Not asking the lost node's rack | 0.095-0.100 | 0.265-0.295 | 0.245-0.260 | 0.400-0.465 |
| Asking a majority and 30% more | 0.095-0.105 | 0.240-0.250 | 0.245-0.260 | 0.365-0.405 |
| Replicas' FAILs spread over a second (f0c6d69) | 0.095-0.100 | 0.205-0.235 | 0.245-0.255 | 0.345-0.435 |

Putting off the news gained nothing here, since the simulator charges no processor time. It was kept for the wake-ups that it saves: on a busy machine, one
run each, the bus threads used 4.6 s in the half second after a kill, against 5.3.

At 1,500 nodes (`--nodes 1500 --capacity 30000 --latency 1200`) a killed rack went from 0.145 to 0.090 s, and a paused one from 0.510 to 0.225.
The busiest bus carried 1.3 MB in a second, as before.

## Measured on one machine

`TMPDIR=/dev/shm bench/failover --shards 180 --racks 7 --hosts 10 --keys 100000 --fault kill-rack --fault pause-rack --repeats 2`, three times, on a quiet
32-core AMD EPYC virtual machine. The load of 50,000 ops/s keeps about 20 of its cores busy. Outages are the median and range of six faults, in ms.

| | Killed: outage | Last take-over | Paused: outage | Last take-over | Stall at the return |
| --- | --- | --- | --- | --- | --- |
| 56c292e, with `ack-after memory` | 408 (325-473) | 202-268 | 605 (596-710) | 499-513 | 322-636 |
| 55b23d4: the short ballots and racks' silence | 382 (296-456) | 182-206 | 450 (430-496) | 227-230 | 327-525 |
| adb61a1: fewer voters, and other work put off | 211 (170-262) | 118-139 | 309 (266-387) | 208-237 | 237-368 |
| The same at 25,000 ops/s, three faults | 225 (172-236) | 95-178 | 423 (389-479) | 196-208 | 172-320 |

The aims were 150, 300 and 100 ms, so all three are missed, the second narrowly. The last two rows use the generator's corrected measure, described below, which accounts for
much of the paused rack's gain between the second and the third. The take-overs' times do not depend on it. The lighter load looks worse because a write that fails still
counts until the next one falls due. There the last shard's first write came after 240 to 331 ms.

The second row was a surprise: the simulator had promised much more. The machine has about ten cores to spare, and the bus threads used 4.4 s in the half second after a kill.
So the outage was simply that work divided by those cores. A profile showed 1.6 s of it to be the FAILs of replicas that were already evicted, arriving just as clients reconnected. Of the rest,
sending datagrams and rebuilding routes were about a seventh each, and no other item stood out. A return costs about 3 s of the bus threads, and was not cut much.

### The stall at a rack's return

It is the machine's processor time, and not a wait in the protocol:

- The simulator charges no processor time. There a return stalls no shard for over 10 ms, killed or paused (`--lose-rack kill --nodes 210 --return 15`).
- With 126 real nodes on a busy machine, stalls began in 37 of the 42 shards within 70 ms of each other, as a killed rack returned.
  Only 18 of them had a copy on that rack.
- A profile of 540 nodes at a return, on an overloaded machine, was flat. Receiving and sending datagrams took about a quarter of the bus threads' time
  each, and rebuilding routes an eighth. Each of 77 returning nodes tells every other node, and all of that lands on one machine's cores.

No single cut would bring 368 ms to 100, so nothing was changed, and the aim stays missed on one machine.

## Measured on 105 machines

680bbf3, which lacks the last three rows, with 540 nodes at 2,000,000 ops/s. A round trip took 7 ms at the median and 18 at p99. One run of each, in ms from the fault.

| | Successors suspect | Last FAIL of a primary | Last take-over | Last first write | Worst outage of a direct client |
| --- | --- | --- | --- | --- | --- |
| Killed | 18-82 | 115 | 135 | 221 | 341 |
| Paused | 89-147 | 219 | 236 | 307 | 529 |

At 7 ms a round trip, the roofline puts a take-over at about 35 ms. The first came at 61 and the last at 135. Half of that spread is in when each successor learned that its primary
had died. From suspicion to take-over took 35 to 74 ms, against three round trips. The rest is the clients finding the new primary.

## What went wrong on the way

- **Fewer voters failed when half of them were dead.** A majority and 30% was then too few, and 89 simultaneous take-overs took 0.42 s, waiting for
  their repeats. A fixed short wait before asking the rest would fire on any slow network. They are asked when the answers stop.
- **Every watcher sends the hint that a rack is silent,** 12,500 datagrams at 1,500 nodes. Each now waits up to 12 ms for another to do so. At that size
  it saves only a tenth, probably because the first hints queue behind the polls.
- **The delay for lesser news first grew with the roll without limit.** At 500 seats it outlasted the renewal's wait, so every voter sent the driver every new record. That was
  7 to 10 MB in a second, and four healthy copies were evicted in the flood. The delay now stops growing at 720 ms.
- **Evictions waited for FAILs that had been put off.** The rule that drops a silent replica early is more patient on a noisy machine, and the last eviction came after
  450 ms. A primary now drops it on its own finding that the rack is silent.
- **A real partition came in host by host.** Four doomed primaries lost one path first, and evicted a healthy replica in a reserved epoch. Nothing was lost, but their successors
  were alone, and waited 300 ms before saying so: the outage was 728 ms. They no longer wait when that replica is there to rejoin.
- **The load generator overstated outages.** A write stranded on a paused primary counted as waiting until its timeout, so any later gap in that shard's traffic passed for an outage.
  With 180 shards those gaps reach several hundred milliseconds. A write that later ones have overtaken no longer counts.
- **A renewal began in the middle of a rack's elections.** With 1,500 nodes, four kills cost 0.16 to 0.28 s and the fifth 1.16 s. The rebalancer had been handing shards back to the rack before, and
  had used up the 1.5 s that a renewal waits. So the voters were sealed 0.17 s after the kill, the driver was sent every new record by every voter, and eight shards waited 0.75 s for it. A failure
  now starts that wait again. A renewal that has already begun when a rack dies still holds the elections up.
