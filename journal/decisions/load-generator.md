# A load generator that checks its answers

**How it is tested:** Check answers while generating load.

## The problem

The figure that matters is the worst shard's write outage at peak, and it is worthless if a write was lost on the way.
So one tool must reach millions of operations a second, judge each answer, and time each shard apart. A full
linearizability check keeps every operation, which does not fit that rate; `quorate drill` does it beside the load.

## Checking without shared state

Three designs were weighed on paper, and only the last was built.

| Design | Drawback |
| --- | --- |
| One table of keys for all threads | Under Zipf 0.8 the top key of a million gets 1.3% of the traffic, so all threads would fight over its lock |
| A whole key space for each thread | The data's size, and the skew, would change with the number of threads |
| Each thread owns every n-th rank, and sends in proportion to their weight | A key's writes come from one thread only, though over many connections |

A key then needs 16 bytes. A read must return a version at least as new as the oldest that overlapped an acknowledged
write. A first draft treated a write of unknown outcome as never finished. That would have switched off the check for
just the hot keys that were in flight at a failover, so such versions go in a small set and are always allowed.

The check can fail: with a Valkey 9.1 primary paused for 4 s at 20,000 ops/s, it found 13 lost writes, in strings,
counters, transactions and fare holds.

Several machines must heat the same slots, or the skew between shards averages out. The hash tag therefore comes from
the shared seed, and the rest of the key from the process.

## Keeping shards apart

Connections are pooled by shard and node, not by node, so requests that a stand-in holds for a dead shard cannot block
its own. Flat out, a stalled shard's operations do not count against the number in flight; otherwise it would soak up
all of them, and every shard would show its outage.

## Mistakes that gave wrong figures

- **Too few connections.** The default was 200. On a busy machine, where answers took several milliseconds, 50,000
  ops/s fell to 36,000, with half a million timeouts inside the generator. A fixed rate now gets one connection for
  each 50 ops/s, and the same test held 50,006.
- **A coarse wait.** The loop slept in whole milliseconds once a tick, so every server's p99 at a fixed rate read about
  1.1 ms. It now always waits with `ppoll`.
- **Sharing one machine.** Linux divides the CPU between sessions first. With 540 nodes in a session each, the
  generators starved, and reported outages of 4 s before any fault. `bench/fleet` now keeps them in one session.
- **A closed loop under skew.** With 30 connections to a shard and pipelines of 16, 18 to 180 shards gave 0.7 to 1.5 million ops/s. The likely cause is that
  what was in flight gathered in the hottest shard's queue. With 60 and 64 they gave 1.9 to 8.1 million.
- **Too many connections on one machine.** At 6,000 or more, each is idle for long enough that every reply costs a bare ACK. Such a generator's tunnel dropped up to a
  million packets a run, and healthy shards timed out.
- **Series too close together.** A read-back at 2,000,000 ops/s takes over 30 s. Three ran into the next series' fault or shutdown, and left 11, 254 and 471,000 of
  about 30 million keys unread.
- **One observer for everything.** The history check filled its machine, which then missed the times of two faults. A second observer can now take it.

## The size of a map cell

The traffic fixes the drivers in a cell but not its area, which decides GEOSEARCH's cost. With a radius that covers the
cell, a server that sorts every driver in range would spend most of its time there, and the comparison would measure
one command. A cell is about 8 km square and the radius 1 km, so a search has about 2 to 240 drivers in range.
