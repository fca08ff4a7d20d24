# io_uring, epoll, and two things that did not help

**Replication and the request's path:** Keep both ways of moving bytes.

## Problem

With 200 unpipelined connections, `perf` put 84% of a primary's time in the kernel. With epoll each request costs a
`recv` and a `send`, and each round two more of both. Containers often forbid io_uring, so epoll has to stay; the
question was whether a second way earns its 280 lines.

## What was built

One `Stream` class holds the buffers and TLS, and either back end moves its bytes.

- **Reads** are multishot receives into 128 shared buffers, so an idle connection owns no memory and an active one needs
  no request for each read.
- **Writes** are submitted with `MSG_DONTWAIT | MSG_WAITALL` and post a completion only if they fall short. So each has
  ended when `io_uring_enter` returns, and a connection's output buffer never has to stay put while the kernel holds it.
  The usual asynchronous send would have needed a second buffer for each connection, because held replies are appended
  and sometimes rewritten.
- The same call submits the turn's writes and sleeps, so a turn is one system call.
- Listeners, timers and wake-ups stay on an epoll descriptor, which the ring polls.

## Figures

`bench/compare` at 9e70067, on a quiet 32-core AMD EPYC virtual machine, Linux 7.3. Operations per CPU-second of a
primary and its two replicas: the median of three alternating runs, with the range.

| Row | epoll | io_uring | io_uring, waking lazily |
| --- | --- | --- | --- |
| `set-wait`, 200 connections | 71k (66-77) | 95k (84-101) | 84k (79-107) |
| `get`, 200 connections | 84k (75-94) | 108k (101-110) | 101k (101-106) |
| `customer-wait`, 11,000 ops/s | 9.6k (9.1-10.0) | 9.4k (9.3-9.7) | 9.4k (9.0-9.5) |
| its p99 | 0.78 ms (0.59-0.86) | 0.70 ms (0.67-0.70) | 0.70 ms (0.66-0.81) |

io_uring gains about 30% on a busy node and nothing on a quiet one, where a turn handles one event and the cost is the
wake-up itself: 44% of a replica's time at 11,000 ops/s is in switching to it and in waking the primary. It is the
default where it is allowed.

It has a price. A killed node's sockets close about 10 ms later, because the kernel tears a ring down in the
background ([sockets of a killed node](sockets-of-a-killed-node.md)).

It also made every idle node look like a processor waiting for a disk: starting 45 nodes raised `procs_blocked` by
about 40. The node passes `IORING_ENTER_NO_IOWAIT` where the kernel has it, and the count then stays put.

## Prefetching across connections

A pipeline's keys are prefetched side by side, but a lone request used to take each cache miss in turn. The ring hands
over up to 20 reads at once, so the loop now parses those that hold one short request, starts their fetches, and only
then runs them. Parsing twice costs less than the misses. In profiles of one run each, the primary's own code fell from
14.2% to 9.9% of all three processes' time on `get`, and from 22.1% to 17.3% on `tollgate-wait`. A gain of 5% is below
the noise of the timed runs, so the profiles are the only evidence.

## Waking lazily

A primary wakes for each replica's acknowledgement, though only the last lets it do anything. In 8a0751b it asked the
ring to sleep until as many completions had come as replicas owed an answer, with a 1 ms limit. That should have saved
one wake-up in five. It gained nothing that could be measured (third column), and was removed. The likely reasons are
that the two answers already arrive within one wake-up, and that the limit needs a timer for every sleep.

## Huge pages

A profile of pipelined GET showed nearly half of the primary's time in a few cache misses, which nested page tables
make dearer. A node never forks, so the usual reason to avoid huge pages does not apply. 945feb0 had jemalloc's large
regions use them. With a million keys, on the same machine:

| Row | Plain | Huge pages |
| --- | --- | --- |
| `tollgate-p8` | 195k (180-221) | 195k (182-203) |
| its p99 | 1.9 ms (1.7-2.7) | 3.0 ms (2.5-5.4) |
| `set-p32` | 314k (312-315) | 324k (305-327) |
| `tail-growth`, worst latency | 1.9 ms (1.9-2.3) | 2.8 ms (2.4-7.8) |

No gain beyond the noise, and a worse tail, so it was removed. It was not tried on bare metal or with a 17 GB heap,
where the answer may differ. They came back later for small blocks, with the first touch on another thread
([the heap](heap-that-moves-keys.md)).

## Timers

A sleep with a timeout sets a hardware timer and cancels it again, and each of those leaves a virtual machine. Both
back ends sleep with no timeout. One `timerfd` is set only when a deadline is earlier than the one it holds, and a
timer that turns out to be early costs one idle turn. This was designed in and not measured apart.
