# A partition that arrives machine by machine

**Failure detection and failover:** Do not let a primary that is being cut off delay its own replacement.

## The problem

On real machines at 2,000,000 ops/s, a rack's partition cost a median of 0.73 s, but once 1.94 s. The cut took up to 2 s to reach every machine. In that run most
primaries of the rack were replaced within 0.2 s of each other, and five came 0.7 to 1.4 s later.

The first guess was that they had dropped a healthy replica, and that the take-over then waited for a timer. They had dropped one, but the events show another cause. One of them was declared FAIL
at 0 s, 0.3 s and 1.5 s, and its successor stood each time. A machine that was not yet cut told the primary of its FAIL, and the primary refuted it. That called off the ballot, and repeated suspicions are
slower by design. So the shard waited until the last path was cut, behind a primary that could confirm no write.

## Options

| Option | Verdict |
| --- | --- |
| A primary never refutes a FAIL | Every false FAIL would cost a take-over and writes in doubt. Not built |
| Suspect again at once after a refutation | The refutation can win each race, and repeats are slowed so that checks do not feed an overload. Not built |
| It refutes, but asks to be replaced if it has dropped a replica or gets no answer from one | Kept (705acfa). It acts only after a majority's FAIL, so it makes no FAIL likelier |

That alone was not enough: one of two seeds still took 1.36 s. Two smaller changes came with it.

- Primaries in the rack had dropped replicas all over the cluster, so too many hosts counted as slow, and others could not drop a replica that really was lost. That bound no longer applies to a copy whose rack is silent.
- A new primary needs the replica that the old one dropped, and that replica heard of the take-over late, through relays. It is now told directly.

## Result

```sh
build/simulate --lose-rack cut --per-host 4 --latency 7000 --stagger 1500 --seed N
```

That is 540 nodes. Most hosts are cut within 0.3 s, and 15% at any time within 1.5 s. The figure is the longest gap in any shard's writes, with no client's reconnection in it.

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 1.10 s | 0.94 | 1.60 | 0.62 | 1.42 |
| 705acfa | 0.52 s | 0.64 | 0.68 | 0.64 | 0.64 |

The story `SilentRack.IsFailedOverThoughItsPrimaryStillReachesItsSuccessor` fails without the change. Four seeds of five still miss the aim of 0.6 s, and primaries that are about to be cut off still drop
9 to 18 healthy copies for a while, against 15 to 20. None of this has been measured on real machines.
