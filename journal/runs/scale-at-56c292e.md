# What 56c292e measured at scale

These runs used `ack-after memory`, and 42 servers. [The targets](targets-at-56c292e.md) give their commits. Many nodes dying at once, crowds of stale clients,
and throughput by size have not been run since.

## The machines

There were 42 servers in seven racks, with 12 or 13 nodes each, 20 or 21 load generators, and one or two observers. Each is a virtual machine with 4 AMD EPYC
cores and 16 GB; their speeds differ by up to a factor of two. The network is a software tunnel with a 60,000-byte MTU, which runs on one of those cores.
A `PING` takes 2 ms on it when idle. At 2,000,000 ops/s the generators' tunnels are saturated, and a `PING` takes 17 ms at the median. That sets the latencies
here: the busiest node used about a quarter of a core.

Unless a section says otherwise, [`bench/fleet`](../../docs/dev/bench.md#benchfleet) ran each test:

```sh
bench/fleet load --at $T --history --rate 2000000 --connections 60000 --keys 500000 \
    --seconds 8 --faults 'kill-rack*5,pause-rack*5' --every 25 -- --threads 1 --pipeline 8
```

A connection sends several operations at once only when they have backed up. An outage is the worst shard's [write outage](../../docs/dev/bench.md#the-client), as the
unluckiest generator saw it.

## The peak

| 2,000,000 ops/s over 60,000 connections, for 10 minutes | Measured |
| --- | --- |
| Errors, FAILs, evictions | none |
| Operations that shared no pipeline | 64% |
| Reads and writes alike | p50 32 ms, p99 81 ms |
| `PING` from the median generator, and from the slowest | p50 17 and 55 ms, p99 35 and 90 ms |

A request takes two round trips, which account for 70 ms of that p99. Nine healthy nodes were suspected,
mostly when a pair of machines lost touch for half a second. The voters cleared each. The longest stall of writes was 1.0 s.

## A rack is lost at the peak

A rack holds 77 or 78 nodes, about 26 of them primaries. Each fault ran five times. The cluster held 8 to 12 GB before copies, except in the second row.

| The rack is | Median | Worst | Last take-over | Shards that lost a replica, worst |
| --- | --- | --- | --- | --- |
| killed | 0.48 s | 0.55 s | 0.20 to 0.26 s | 0.20 s |
| killed, with 104 GB | 0.59 s | 0.65 s | 0.22 to 0.30 s | 0.28 s |
| paused | 0.86 s | 0.97 s | 0.52 to 0.62 s | 0.59 s |
| partitioned | 0.93 s | 1.10 s | | 0.61 s |

With 104 GB a `PING` took 23 to 30 ms. After the take-over a client needs about five
round trips: it fetches the map, connects, logs in and writes. On the slowest generator that takes 0.3 s or more. The history check's own clients, whose
machine is also overloaded, were out for 0.7 to 1.6 s at worst in a series. The rack faults were not repeated at a load that the tunnels carry easily.

- Each shard had one take-over, and no epoch was repeated.
- Only shards that lost their primary gave errors, for requests that had been meant for it. Untouched shards stalled for 0.3 s at most.
- A majority's reports came within 0.23 s of the suspicion.
- No node's bus carried more than 537 KB in any second.
- The rack's return gave no errors, and stalls of 0.57 s at most. Its primaries are handed back about 10 s later. With 104 GB, all its
  nodes were in sync again within 9 to 16 s.
- About 3 s after a partition heals, most returning replicas are evicted once more, and readmitted a second later. The likely cause, not
  confirmed, is a greeting that was sent during the partition and arrives late.

## A primary is paused for 20 s

Five runs of `stale-clients` at the peak, with `--lazy-map`. Beside the 60,000 connections, 15,000 more kept their map and wrote to the paused primary, and
15,000 wrote to its successor.

- The successor took over after 0.38 to 0.54 s. Clients that keep their map until a request times out, here after 3 s, were out for 4.0 to 5.0 s.
- When the primary woke, the stale clients were redirected. In all, ten of their writes were `INDOUBT` and 61 requests timed out. No other node was failed or evicted.
- Their reconnection flooded the tunnels of the old primary's machine and the successor's. Up to eight other shards with a primary there stalled, for 1.6 s at most, and
  some of their requests timed out. Shards elsewhere gave no errors.

## Many nodes die at once

The median and worst are for shards that keep two copies. Ten generators ran these, and the nodes were restarted after 4 s. Each row is five runs.

| Killed | Ops/s | Connections | Median | Worst | Shards left with one copy, worst |
| --- | --- | --- | --- | --- | --- |
| 89 of the 180 primaries | 500,000 | 60,000 | 1.36 s | 1.63 s | |
| 14 of the 42 servers | 500,000 | 60,000 | 0.65 s | 0.66 s | 5.1 s |
| The same | 200,000 | 20,000 | 0.30 s | 0.42 s | 4.5 s |

With a third of the servers gone, 29 to 43 shards kept one copy. They borrowed a replica, and most took writes again in 1 to 2 s. Four to ten shards lost every
copy, and came back by themselves about a second after their machines. The busiest bus carried 1.2 MB in a second.

In the last row the return gave errors only on shards that had been left with fewer than two copies. Others stalled for 0.5 s at most, and once for 1.6 s.
At 500,000 ops/s the generators' tunnels dropped packets throughout, and some requests timed out on healthy shards too.

## 1,500 nodes

500 shards on the same 42 servers, 36 nodes to each, at 200,000 ops/s over 60,000 connections. A rack is 215 nodes.

| The rack is | Runs | Median | Worst |
| --- | --- | --- | --- |
| killed | 5 | 1.17 s | 1.58 s |
| paused | 2 | | 1.51 s |

Up to 18 healthy nodes were suspected in each. The events, which are incomplete at this size, show none of them failed or evicted. One
paused node was failed just after it woke, and a few shards then gave errors. The busiest bus carried 1.6 MB in a second. The servers'
processors are [the limit](../decisions/processor-time-in-a-rack-loss.md).

## Throughput by size

Flat out for 16 s, once each, with 60 connections to a shard and `--threads 3 --pipeline 64`.

| Shards | Servers | Generators | Million ops/s | For each shard |
| --- | --- | --- | --- | --- |
| 18 | 4 | 1 | 1.9 | 108,000 |
| 54 | 13 | 3 | 3.9 | 72,000 |
| 90 | 21 | 5 | 6.4 | 71,000 |
| 180 | 42 | 10 | 8.1 | 45,000 |

Ten times the shards gave four times the rate. No node used more than 27% of a core. The generators were 75 to 85% busy, and their `PING` rose from 7 to 16 ms, so
these are lower bounds.

## Overload

This ran in [network namespaces](../../docs/dev/bench.md#benchfleet-here) on one machine: 84 nodes on 14 hosts, with a 1,500-byte MTU and 1% packet loss. The nodes, a
flat-out load and four busy loops shared four cores.

```sh
SERVERS=14 GENERATORS=2 FLEET_NODES=84 LOSS_PER_THOUSAND=10 RATE=0 CONNECTIONS=1000 KEYS=50000 CALM=1800 bench/fleet-here
```

In 30 minutes there was no FAIL, eviction or error. Five suspicions were cleared, and writes stalled for 3.9 s at most.

Three minutes each with a `node-timeout` of 400, 250 and 150 ms raised no FAIL either. The default stays at 600 ms because, at the peak, healthy machines
[lost touch for half a second](../decisions/node-timeout.md).

## Cost of a node

| Idle, median (most) | 60 nodes | 540 nodes | 1,500 nodes |
| --- | --- | --- | --- |
| From no process to serving | 0.9 s | 1.0 to 2.1 s | 3.1 to 7.4 s |
| Resident memory, MB | 14.0 (14.3) | 14.8 (15.5) | 15.5 (17.7) |
| Of that, not shared with other nodes | 3.7 (3.9) | 4.6 (5.2) | 5.3 (7.4) |
| Bus traffic sent, KB/s | 0.99 (1.8) | 0.97 (1.8) | 0.98 (2.3) |
| Bus thread, % of a core | 0.21 (0.36) | 0.16 (0.35) | 0.14 (0.30) |

The bus costs the same at the peak. An idle connection takes 410 bytes in the node, and about 4 KB in the kernel, as measured with 15,000 on loopback.

