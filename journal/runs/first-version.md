# 8e8a720, the version that later ones are measured against

It is the first commit at which the main job was measured end to end.

`bench/failover` with default settings, under Tollgate's traffic at 50,000 operations a second over a million
drivers and trips. One 32-core virtual machine, busy with other work (load 30 to 55). The figure is the longest
write outage of any shard, in the worst run.

| Fault | 9 nodes, 3 runs | 90 nodes, 2 runs | Target |
| --- | --- | --- | --- |
| `kill -9` of a primary | 78 ms | 139 ms | 300 ms |
| `kill -9` of a rack | 128 ms | 174 ms | 300 ms |
| SIGSTOP of a primary | 699 ms | 663 ms | 1,500 ms |
| SIGSTOP of a rack | 655 ms | 780 ms | 1,500 ms |
| SIGTERM of a primary | 40 ms | 107 ms | |

No write was lost and no read was stale. A first run on 9 nodes, with too few connections to hold the rate, gave
389 and 326 ms for the two kills.

## What was wrong with it

- Most of a crash's outage was the kernel freeing the dead process's memory before it closed its sockets. The
  election took 7 ms.
- A primary that had been alone could wait for ever to admit a replica. The simulator and the drills both found it.
- `make test` did not pass there: one test needed the stored-format fixture, which came a few commits later.
