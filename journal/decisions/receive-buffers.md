# Receive buffers are paid for before they grow

**Keys, memory and commands:** A client's receive buffer is locked, counts at its full size, and grows only by what the budget has paid for.

## The problem

The kernel fills a socket's buffer with no help from the process. 0.3.1 [started each buffer at 16 KiB](../bugs/memory/burst-fills-a-full-nodes-sockets.md), and let the kernel enlarge it. So 3,000 connections that had each carried 100 KB could still take a full node past a container of 256 MiB.

A model tester then found that the same options cost time on any path with a delay.

- The kernel enlarges a buffer only after a round trip that carried more than any before. With an MTU of 9,001 the first window is one packet, and on 9 to 15 of 30 connections eight writes of 100 KB in a row each took over 20 ms.
- A node that is overloaded clamps its clients' windows, and counted on the kernel to lift the clamp. The clamp itself prevents that, so five or six of twelve connections stayed at 256 KB a round trip.

## Options

| Option | Verdict |
| --- | --- |
| Shrink buffers when memory is short | Tried for 0.3.1. An empty queue always takes one packet of up to 64 KB, and dropped packets stalled connections for 0.4 s |
| Lock each buffer, and unlock as many as the budget can pay for in full | The first design, on paper. In full is `tcp_rmem`'s top, which is 6 or 32 MiB, so a small node could unlock none. An unlocked buffer would also keep the first slowdown |
| Open the window for one large request, and close it at its end | On paper. The kernel moves the window's edge at each read, and every request would pay for the window's slow growth again |
| Start at 128 KiB while there is room | On paper. Idle connections would use that room up, and those that wait to be accepted would have it unpaid |
| **Lock each buffer, and enlarge it in paid steps** | Chosen |

## The design

`net::ReceiveBuffer` locks the buffer when the client is accepted. Reads of under 1 KiB cost one comparison. Once half a window has come within two round trips and 250 µs, the buffer grows fourfold, and the clamp is set to its size. The same evidence lifts the clamp of an overload.

`memory::ReceivePool` pays. A buffer is never taken back, so the pool has only a quarter of the room that data will not need. One step takes a sixteenth of what is left at most. The pool's second half asks for 64 times the evidence, so connections that each had one large request cannot use it up.

Three things were learned on the way.

- The listener must stay unlocked. A locked one offers no window scale.
- `SO_RCVBUF` stops at `net.core.rmem_max`, which was 208 KiB until recent kernels. Raising `SO_RCVLOWAT` for a moment enlarges the buffer up to `tcp_rmem`.
- Input that has waited for the process comes all at once, and looks like a fast path. One pipeline on loopback took 16 MiB so. A buffer now stops at 4 GB/s times its round.

## Results

These are milliseconds for a new connection's first and fourth request, as medians of seven connections on a busy machine, with CUBIC on the delayed paths.

| Round trip, MTU | Build | 30 KB | 100 KB | 1 MB | 16 MB | 30,000 pipelined writes of 1 KB |
| --- | --- | --- | --- | --- | --- | --- |
| Loopback | 0.3.1 | 0.1, 0.1 | 0.5, 0.3 | 6.3, 2.6 | 80, 66 | 103 |
| | Paid | 0.1, 0.1 | 0.4, 0.2 | 6.0, 3.0 | 77, 78 | 109 |
| 1 ms, 1,500 | 0.3.1 | 5.0, 2.6 | 11.8, 2.4 | 25, 9.9 | 167, 143 | 223 |
| | Paid | 4.6, 1.5 | 6.8, 1.7 | 19, 8.8 | 191, 134 | 209 |
| 2 ms, 9,001 | 0.3.1 | 9.7, 2.4 | 16.1, 2.8 | 41, 7.4 | 134, 106 | 155 |
| | Paid | 5.7, 2.4 | 9.9, 2.7 | 23, 6.3 | 124, 102 | 119 |
| 10 ms, 1,500 | 0.3.1 | 42, 21 | 125, 15 | 135, 19 | 476, 157 | 357 |
| | Paid | 31, 11 | 52, 11 | 88, 21 | 292, 144 | 400 |

That is one run of each. In an earlier one, before buffers stopped at 4 GB/s, the last two columns differed as much in either direction.

The burst took a full node to 428 MiB and a gateway to 299 on 0.3.1. Both now stay under their 256.

The same two scripts that found the slowdowns gave these, in three runs. No connection of 30 stayed slow, against 10 and 12 on 0.3.1. After a busy spell, 0 or 1 of 12 connections took twice as long for 8 MB.

## What it costs, and what is left

- Each connection now counts for 21 KB in place of 5, or 41 in place of 25 with TLS. A gateway with `--memory 128` admits 2,800 TLS clients in place of 4,600.
- A first write of 100 KB still takes five round trips, against two with the kernel's own buffers: 12 ms in place of 29, where 5.4 is possible. Linux widens a window only as packets arrive, so only a larger first buffer can mend that. The listener could choose that size by the room.
- Once the pool is spent, a new connection carries 8 to 16 KB in each round trip, until others close. A window that has been used up could be taken back without loss, which was not built.
- Links between nodes, and from gateways to nodes, keep the kernel's tuning, and count only as they fill.

## The step became eightfold

`test_a_batch_runs_whole_though_its_replies_meet_a_closed_socket` failed once with fourfold steps. A client sent 49 KB and closed. The gateway's first step gave a buffer of 64 KiB, and the gateway got only 43 KB before its first reply reset the connection.
With the gateway and its node on one core, 3 of 3,000 such batches were cut, each at the same request. None of 3,000 was cut on 0.3.1, and none of 2,700 with eightfold steps, whose first gives Linux's usual 128 KiB. The figures above are those of fourfold steps.
