# Threads for the sockets of gateways and nodes

**Replication and the request's path:** Let other threads make the system calls.

## The problem, and the limit

One gateway before 24 shards carried a sixth of the direct rate without pipelines. Four fifths of its time was the kernel's: a send and a receive cost about 11.5 µs together, and a request needs 1.6 such pairs.
A hot node was in the same state, with three quarters of its data thread in sends and receives.

Direct clients already keep most of a 32-core machine busy, at about 58 µs of the nodes' time for each request. A gateway's 17 to 26 µs come out of the same cores. So about 0.8 of the direct rate is the limit there for any design.

## Options

| Way | Outcome |
| --- | --- |
| A whole gateway core on each thread, as in [the draft](../prototypes/draft-0.3.0.patch) | Not rebuilt. Eight separate gateways stand for it below, and they are faster. But it multiplies the links at every node, and quotas, scripts, logins, the waits of publishers and the fair shares under overload would all have to span threads. Moving a client between cores could also drop its writes in doubt |
| **One core, and threads below `net::Stream` that make only the system calls** | Chosen. No rule of the gateway changes, a socket can change its thread at any time, and nodes use the same code. Its price is a ceiling at the main thread's 3.5 µs for each request |

## A gateway

`TMPDIR=/dev/shm bench/gateway-threads --shards 24 --connections 960 --keys 100000 --rate 0 --seconds 2`, three times in turn on a quiet machine with 32 AMD EPYC cores. The variants are in [a patch](../prototypes/io-thread-variants.patch).

| Way | Thousand requests a second | Share of direct | The gateway's µs for each |
| --- | --- | --- | --- |
| Direct | 404, 379, 392 | | |
| No I/O threads | 67, 51, 67 | 0.14 to 0.17 | 15 to 19 |
| 8 threads | 225, 217, 232 | 0.56 to 0.59 | 26, of which 3.5 on the main thread |
| `auto` with a limit of 16, which took 13 | 212, 207, 217 | 0.52 to 0.55 | 28 |
| 8, and the main thread turns at most every 400 µs | 188, 184, 199 | 0.47 to 0.51 | 25 |
| 8, with 256 reads in a pass instead of 32 | 225, 222, 231 | 0.56 to 0.59 | 26 |
| 8, and the links to nodes stay on the main thread | 186, 201, 193 | 0.46 to 0.53 | 23 |
| Eight gateways with no I/O threads | 284, 293, 285 | 0.70 to 0.77 | 17 |

**The aim of 0.8 is missed.** The limit became 8 threads after this run. Two earlier series ran on a host that was short of processors. In those, `auto` had 0.37 to 0.88 of a direct rate that was itself unsteady,
and eight gateways were 1.4 to 2.8 times as fast as one. Each request passes between threads four more times, so this design suffers more where a thread waits for its processor.

A profile showed the main thread waiting for clients' memory. Prefetching it, and keeping a lone request out of the client's deque and hash table, took the main thread from 0.21 and 0.25 of the gateway's time to 0.19 and 0.20, on a busy machine.
On four full cores, threads lowered the rate from 107,000 to 94,000, so they start only beside idle processors.

## A node

`bench/hot-shard --duration 3` in the same runs: Tollgate's mix on 1,000 connections, with syncs to disk.

| | Thousand operations a second | µs for each, on all three copies |
| --- | --- | --- |
| No I/O threads | 71, 78, 74 | 15 to 16 |
| `auto` | 265, 293, 293 | 17 to 18 |
| Valkey 9.1 with four I/O threads | 161, 144, 143 | 44 to 48 |

That is 1.64, 2.04 and 2.05 times Valkey, against an aim of 2. The draft found that threads cost up to 30% more and gained nothing under pipelines of 8, and 10% more with values of 1 MB. So a node uses none with over four commands in a read, or over 16 KiB for a command.

Threads read their sockets in no common order. A push could therefore overtake the close of a blocked consumer, and the job was lost; `test_io_threads.py` showed that. A node with lent sockets now asks the kernel whether a woken client has closed.
