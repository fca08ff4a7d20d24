# What the bus costs, in health and in a rack loss

**Failure detection and failover:** Cut the bus's traffic, in health and in a rack's loss.

## Problem

The first agent met its targets at 9 nodes and missed them at 540. All figures here are from 540 idle processes in 7 racks on
one 32-core machine that was busy with other work (load average about 30), one run each, with times read from the nodes' EVENTS.
They show which way a change went, and not what separate machines would do.

| | First version (c9a9f69) | After the changes below (092c653) |
| --- | --- | --- |
| Bus thread when healthy | 0.455% of a core, 46 wake-ups/s | 0.29%, 31 wake-ups/s |
| Rack killed: last take-over or eviction | 1.34 s | 0.44 s, and 0.39 s in a second run |
| Rack killed: ballots begun, for its primaries | 241 for 43 | 28 for 28 |
| Rack paused: last take-over or eviction | 1.19 s | 0.85 s, and 0.92 s |
| All nodes' bytes sent in 3 s (killed, paused) | 71 MB, 67 MB | 51 MB, 47 MB |

The killed racks differ: in the first run an earlier failover had piled 43 primaries on it.

## What was wrong

- **Heirs fought.** The second heir stood 200 ms after the first. When the machine made a ballot take longer than that, it outbid the
  first, and the retries made everything slower still. A longer stagger would cost that much whenever the first heir is dead too. Instead, an
  heir at work tells its mates so every 50 ms. They believe it for 1.5 s at most, in case it can send but not hear.
- **Every silent node was declared FAIL twice,** once by each mate (154 for 77 nodes). Replicas now watch only their primary while
  it is well, which also removes a third of the healthy probes.
- **Evictions went to all 540 nodes,** though they change no route. They now go to the voters, and replicas pull them from their primaries.
  The price: the last node hears of a replica's FAIL after about 3 s instead of 1.2 s, and a few nodes suspect it again meanwhile.
- **Each probe had its own timer.** They now leave on one beat.
- **Placement dealt racks in a fixed cycle,** so one rack inherited 17 of a lost rack's 25 primaries. Ties are now broken at random.
- **The renewal's value was sent twice** to each voter. Announcing it by its ballot, and skipping FAIL seats on a first try, cut the busiest node's peak in
  the simulator from 701 to 478 KB/s of payload. At 1,500 nodes that peak was 5 MB/s before this change: it grows with seats times changes.

## Not done

Asking only two thirds of the voters would save a third of a ballot's datagrams, but the proposer would then wait for nearly the slowest of them.

## A FAIL that cleared itself

At first any newer version of a node's entry cleared its FAIL. Logs of a planned stop showed one node declared FAIL three times: its
last update had reached only the steward, and revived it as gossip spread. A verdict now holds until the node answers it.

## The agent's own CPU

Some 540-node seeds took the simulator minutes. Up to 47% of the time was one scan of every record for the node's own id, on each change
of the map, and most of the rest was lookups for each open watch. With both removed, those seeds take 13 to 47 s and the profile is flat.
