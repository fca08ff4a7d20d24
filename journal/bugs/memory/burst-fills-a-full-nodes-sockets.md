# A burst from thousands of clients filled a full node's sockets

**Found by** `bench/memory`, and reproduced by a model tester.

**How it showed.** While a full node of 256 MiB did not run for a moment, 3,000 clients sent 100 KB each. The node and its receive queues together passed the container.

**Cause.** Linux gives each connection a receive buffer of 128 KiB, and fills it with no help from the process.

**Fix.** The listeners of nodes and gateways give new connections 16 KiB, and clear the lock that `SO_RCVBUF` sets, so the kernel still enlarges the buffer of a connection that carries much. A paused server then held 17 to 30 KB for each client.

**Cost.** A connection's first large request may take a few more round trips. On loopback, 100 MB took 88 to 141 ms, against 100 to 157 before. Linux before 5.14 keeps the old buffers.

**Test.** `test_the_kernel_takes_little_of_a_burst_before_the_server_runs`.

**The rest.** Connections that had carried large requests had large buffers again, until [each buffer was paid for](../../decisions/receive-buffers.md). `test_a_burst_on_thousands_of_busy_connections_stays_within_the_memory` shows that.
Shrinking such buffers was tried on a pair of loopback sockets, to 8, 16, 32 and 64 KiB, with and without `TCP_WINDOW_CLAMP`. It failed in both ways. Each socket still took 66 to 76 KB, since an empty queue always takes one packet. And the dropped packets stalled the connection for up to 0.4 s, after which seven of the eight carried 0.2 MB/s or less.
Counting every buffer's size as used would bound the memory, but would close or refuse most idle clients of a full node.

Locking a buffer from the connection's start was tried too, again on one pair of loopback sockets. That does bound the queue, but slows the connection.

| Buffer | Queued of a burst of 100 KB | MB/s |
| --- | --- | --- |
| Not locked | 100 KB | 998 |
| 32 KiB | 25 KB | 272 |
| 16 KiB | 12 KB | 135 |
| 8 KiB | 4 KB | 75 |
