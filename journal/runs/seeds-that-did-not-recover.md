# Seeds that did not recover

At e712308, 28 virtual machines of 8 cores ran about 480,000 new seeds. None broke a safety rule. 32 missed a deadline for recovery, where
56c292e's last sweep had two in a million. Most of the rise comes from a harder simulator: it now perturbs every timer, draws `node-timeout` and
`evict-after` down to their least value of 50 ms, and demands that latency recovers from a sick machine.

| Seeds | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| 5 | A slot move was tried again for ever, always between shards of one copy | A lone primary confirms a round in the turn that seals it, after the move has had its step. The move's next step then came with the next heartbeat. With a heartbeat perturbed past `fresh_for`, the primary was stale again by then, so the step never ran. With the product's timers each step only waited 150 ms | Fixed: such a round now brings another turn. All five pass with that change alone, and a story fails without it |
| 8 | Latency did not recover, seven times from a capped link | Not traced here | The judging of capped and lossy nodes was changed. Two of the eight still failed afterwards |
| 9 | Healthy nodes were suspected every second or so, and never failed | All had a `node-timeout` of 50 ms and 1.7 ms of delay each way. The exact race was not traced | Left. The voters clear each suspicion |
| 4 | A shard of two copies stayed on one | All had an `evict-after` of 45 to 50 ms, with syncs of 20 ms. A replica cannot answer in half of that, so it is never admitted | Left. The setting asks for more than the disk gives |
| 1 | No promotion | A shard of two copies had evicted its only replica, with an `evict-after` of 120 ms, just before its primary lost power | Left. Promise 5 needs an in-sync replica |
| 2 | Emptied nodes stayed outside the cluster | Every one of their `join` seeds was emptied too. A cluster may invite such a node only if it knows all of that node's seeds as its own addresses, and in the simulator seeds are names, which match no address | Left. Inviting a node whose seeds are merely in no cluster would let an old cluster take a new one's machines before `create`, which is the fault that the rule prevents |
| 2 | The cluster was never heard of again | In the one that was traced, every node was killed 1 ms after `CREATE` answered, before any had saved the map, and the creator's folder was emptied | Left. No write had been acknowledged |
| 1 | A node did not learn the roll | Not traced | Left |

## The sweep of the frozen code

At b6095a8, 14 machines of 8 cores ran for 26 minutes: 925,160 small seeds from 3,000,000,000 on, and 897 seeds of 540 nodes. That is short of the
million and the thousand that were wanted. No seed broke a safety rule, and none of 540 nodes failed. 63 small ones missed a deadline:

| Seeds | What happened | Settings | Example |
| --- | --- | --- | --- |
| 39 | Latency did not recover from a sick machine. Not traced | Not looked at | 3202004068 |
| 10 | A shard of two copies stayed on one | `evict-after` of 45 to 64 ms, with syncs of 10 or 20 ms | 3202109831 |
| 8 | Emptied nodes stayed outside, with all of their seeds emptied too | Defaults among them | 3101023522 |
| 6 | No promotion, because the primary was the only copy in sync when it died | `evict-after` of 50 to 176 ms | 3206004717 |

The endless suspicions are absent only because that build capped latency at an eightieth of `node-timeout`. That was a loosened test and no fix, so the cap is a
thirtieth again, and they should be expected in the next sweep. These seeds replay only at b6095a8.

## After the fixes of ef86ee4

That commit addressed the kinds that were left, apart from latency. Two more seeds, which replay at 7b4c0d0, were traced to the same causes:

| Seed | What happened | Cause |
| --- | --- | --- |
| 4100002058 | The roll stayed lost | Every node was killed 2 ms after `CREATE` answered. Only the creator had saved the map, and its file was then corrupted. `CREATE` now waits for other nodes' saves |
| 4000044822 | Healthy nodes were suspected for ever | With a `node-timeout` of 50 ms and perturbed timers, 18 to 22 ms of silence was suspicious. The wait for an answer is now 40 ms at least |

These kinds came once in 40,000 seeds or less, so a small sweep of ordinary seeds says little about them. A temporary patch therefore drew the settings that had
failed far more often, and left out the seeds that only test sickness. No seed failed in either kind of sweep:

| Seeds | Code | Drawn |
| --- | --- | --- |
| 12,000 | Just before 58a6b8d | As usual, 3,000 of each mix |
| 13,000 | 58a6b8d | General mix; odd timers always, and mostly the shortest `evict-after` or `node-timeout`; most seeds test promotion. 6,500 had one replica and slow links |
| 13,000 | 58a6b8d | Restarts or congestion on up to three shards; in most, faults begin within 10 ms of `CREATE` |
| 500 | 7c69abe | As usual, with 45 or 60 nodes |
| 8,000 | d96e01c | Older folders or congestion, with odd timers always |
| 8,000 | c6525e2 | As usual, general and restarts |

## The sweep of the final code

At 7b4fd1e, 1,000,600 new small seeds ran, from 5,200,000,000 on, in all four mixes. So did 206 seeds of 540 nodes, where 1,000 were wanted: each takes about 85 s of processor time, and
there was no more. No seed lost a write, gave a wrong answer or missed a deadline for recovery. One small seed failed a check on redundancy, and it is **not fixed**.

In seed 5501007510, "an in-sync copy discards its data":

1. The rebalancer sends n3 from shard 0 to shard 1. Shard 0 evicts and releases it, and n3's bus thread orders its data thread to follow shard 1.
2. That order is held up for about 0.45 s. The data thread still follows shard 0, so shard 0's primary wants to admit it again, but may not while n3 asks for shard 1.
3. The rebalancer changes its mind, and n3 asks for shard 0. The admission goes ahead.
4. The order arrives. 1.6 ms after the admission is chosen, n3 begins a full copy of shard 1 and discards its data.

Shard 0's record then names three copies, of which two hold the data. That is the state after one disk is lost, and n3's new copy id keeps it from being promoted. `Assignment` already ignores a new wish until an order
to discard has been obeyed. The likely fix is to do the same for an order to follow another shard, without blocking the return of a copy that a recovery needs. The seed came too late for a change to be checked again, so it is not in `failed_seeds.inc`.
