# Showing that the drills can fail

**How it is tested:** Run the drills against broken servers.

## The problem

Two changes had made the drills prove less. The log moved to direct writes through io_uring, which the drills' preloaded library cannot see, so the library turned direct I/O off, and
no power cut met the default way of writing. And the executable with a broken rule had been removed, so nothing showed that a drill notices a loss.

## Power cuts under direct writes

A write that the kernel has accepted ends even if its process is killed, so killing a node tears nothing. But a node notes in its ring how much of the log it has seen synced, before it acknowledges
any of that. So after the kill the drill reads that figure, and cuts the log at a random place in the first block beyond it. Slow and full disks still need the library, so scenarios with those keep direct I/O off.

The real server then held every promise in 42 runs at 3,000 to 10,000 requests a second: 12 of `power-cut`, and 6 each of `older-folders`, `stays-dark`, `havoc`, `blackout`, and `random` with power cuts and kills.

## A broken server

`quorate_broken` is the same objects with three files compiled with their switches. These are the runs in which a drill reported a broken promise, on a busy machine:

| Scenario | Rules broken | Load | Caught |
| --- | --- | --- | --- |
| `pause` | Acknowledge before replicas and logs have the write | 1,500 a second | 0 of 1 |
| `power-cut` | The same | 1,500 a second | 0 of 1 |
| `power-cut` | The same | 10,000 a second | 3 of 3 |
| `partition` | The same | 1,500 a second | 3 of 3 |
| `power-cut` | Acknowledge before the logs have it, but after the replicas | 10,000 a second | 1 of 3 |
| `one-way` | Call an unconfirmed write refused | 1,500 a second, 8 clients | 1 of 3 |
| `one-way` | The same | 10,000 a second, 8 clients | 6 of 8 |
| `partition`, `partial` | The same | 3,000 a second | 1 of 4, 0 of 4 |

Such a server does harm only when the fault meets a write in flight. So the test uses the higher load and allows twelve seeds. It follows that one passing drill at a low rate says little about
a fault whose window is a millisecond; that is what the simulator's seeds are for.
