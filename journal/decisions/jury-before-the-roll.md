# A doubtful suspicion goes to eight voters before it goes to all

**Failure detection and failover:** Ask eight voters about a doubtful suspicion before asking all.

## The problem

1,500 nodes on 35 machines never recovered from a rack kill. The burst of checks made the network drop packets, live
nodes looked silent, and each suspicion set 500 voters probing, which dropped more. There were 800 to 1,000
suspicions a second for the 100 s that it was watched, and about 110 shards had no primary. No live node was declared
FAIL: the loop harmed only progress. The simulator missed it, because its network has no limit of capacity.

## Options

Only the last was built.

- **Stretch the timeout of a node whose suspect proved alive.** It slows the loop, but each suspicion still costs
  2,000 packets, and a real failure then takes several times as long.
- **Always ask a few voters first.** It adds a probe window, 320 ms, to every silent failure.
- **Ask a jury first only when the suspicion is doubtful.** A mate with no recent false alarm asks the whole roll, once.
  A stranger, a repeat, or a node that has lately seen alarms prove false asks eight voters at random, and the rest
  only after five agree. A mate's refused port is never doubtful. Rolls of 24 seats or fewer need no jury.

So a healthy cluster fails over as fast as before. In a storm each node pays full price at most once, and after that a
sixtieth of it at 500 seats. Voters learn from other nodes' false alarms, so primaries turn wary without one of their own.

## Measured

540 idle nodes pinned to a few cores of a busy machine, and a rack of 77 killed. One run of each.

| | Before | With the jury |
| --- | --- | --- |
| 6 cores: take-overs | 32 so far when watching ended at 14 s; the first after 10 s | 27, from 3 to 8 s |
| 6 cores: suspicions a second | about 100 at the end | none after 8 s |
| 3 cores | no take-over in 15 s | no take-over in 15 s |

Three cores are about what 540 idle nodes need for their routine probes, so that row shows the limit, not the fix.
On separate machines, 1,500 nodes [now recover](processor-time-in-a-rack-loss.md).

## The jury alone was not enough, and it had a price

Once the simulator's hosts had a limit of packets, a rack kill at 1,500 nodes with the jury took 5.0 s and raised 6,673 suspicions:
the storm ended, but slowly. [Couriers](couriers.md) keep it from starting, and cut a false check of the whole roll to about three packets a host.

Nodes also turned wary far too soon. With 1% loss and a few false alarms a minute, true suspicions went to the jury, and a paused rack's
last ballot came after 0.99 s. It comes after 0.74 s now that wariness takes two alarms of a node's own, or ten a second of others'.
`Jury.*` in tests/sim/stories counts the checks with a jury and without.
