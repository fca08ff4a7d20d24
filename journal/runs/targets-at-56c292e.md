# What 56c292e met and missed

The manual states the figures. This page keeps what they were measured against: the targets, the release before
(0.1.0, commit 8e8a720), and the commit of each run. All of it is with `ack-after memory`, which was then the default.

## One shard

Measured at c9e8737, by the method in [the manual](../../docs/dev/performance.md). The target is a multiple of the better peer's
operations per CPU-second.

| Row | Quorate | Times the peer | Times 8e8a720 | Target | Outcome |
| --- | --- | --- | --- | --- | --- |
| `tollgate-wait` | 92.1 (88.7-97.1) | 3.44 | 1.26 | 2 | met |
| `tollgate-p8` | 310 (305-338) | 4.42 | 1.43 | 2 | met |
| `read-heavy-p8` | 458 (279-472) | 1.94 | 1.26 | 2 | missed |
| `values-1k-p8` | 185 (154-213) | 1.16 | 1.57 | 2 | missed |
| `values-32k-p8` | 11.4 (10.6-12.4) | 0.54 | 1.74 | 2 | missed |
| `watch-p8` | 285 (178-327) | 2.14 | 1.72 | 2 | met |
| `lua-p8` | 268 (217-271) | 2.79 | 1.36 | 2 | met |
| `set-wait` | 93 (69.9-102) | 2.95 | 1.20 | 2 | met |
| `set-async` | 92.3 (58-112) | 2.02 | 1.26 | 1 | met |
| `set-p32` | 481 (409-536) | 2.39 | 1.35 | 3 | missed |
| `get` | 103 (95.8-113) | 1.24 | 1.24 | 1 | met |
| `get-p32` | 1380 (1277-1439) | 1.85 | 1.22 | 2 | missed |
| `evalsha-p32` | 378 (235-401) | 3.18 | 1.23 | 2 | met |
| `geoadd-small` | 513 (461-584) | 4.71 | 1.26 | 2 | met |
| `geoadd-large` | 676 (613-737) | 10.51 | 1.59 | 2 | met |
| `geosearch-small` | 588 (499-627) | 3.89 | 1.01 | 2 | met |
| `geosearch-large` | 298 (293-319) | 43.63 | 1.08 | 2 | met |
| `hset-small` | 569 (419-639) | 3.13 | 1.34 | 2 | met |
| `hset-large` | 540 (377-596) | 2.63 | 1.80 | 2 | met |
| `hgetall-small` | 1024 (484-1216) | 2.43 | 1.11 | 2 | met |
| `hgetall-large` | 27.3 (19.2-29.7) | 3.46 | 0.99 | 2 | met |
| `zadd-small` | 548 (348-602) | 5.67 | 1.63 | 2 | met |
| `zadd-large` | 643 (401-743) | 6.12 | 1.58 | 2 | met |
| `xadd-small` | 270 (177-308) | 2.43 | 1.34 | 2 | met |
| `xadd-large` | 427 (243-465) | 2.85 | 1.21 | 2 | met |
| `multi-small` | 339 (198-392) | 4.34 | 1.20 | 2 | met |
| `multi-large` | 327 (194-356) | 3.82 | 1.55 | 2 | met |

- `get` was at 1.09 of the floor, against a target of 0.9.
- Runs of 2 s at 7b91419 gave `set-p32` 3.4 times the peer. They were too short to include a compaction.
- At 11,000 ops/s the target was to beat the peer with `WAIT 2` on both cost and p99, and halve its p99. That was met: 1.15 times its
  rate, at 0.46 of its p99. 0.1.0 did 9.7 (9.3-9.9) thousand operations per CPU-second, with a p99 of 0.66 (0.61-0.78) ms.

Resident bytes for each key, fresh and after churn:

| Key of 20 bytes with | Quorate | 8e8a720 | Target | Outcome |
| --- | --- | --- | --- | --- |
| a 100-byte value | 143, 144 | 150, 198 | 145 | met |
| that and an expiry | 143, 144 | 150, 202 | 150 | met |
| a hash of ten small fields | 166, 169 | 293, 331 | 235 | met |

| Catching up with 2 GB | Seconds | Longest request, ms | Primary's extra memory |
| --- | --- | --- | --- |
| 56c292e | 3.9 (3.9-4.5) | 7.6 (7.0-7.6) | 1% |
| 0.1.0 | 10.4 (7.8-12.6) | 9.0 (7.7-9.6) | 0.7% |
| Target | 4: met, narrowly | 5: missed | 10%: met |

The target for p99.9 under a disturbance was twice the quiet figure, and was met. In milliseconds:

| During | Quorate, alone | Quorate | 8e8a720 |
| --- | --- | --- | --- |
| nothing | 1.8 (1.5-2.6) | 3.4 (1.0-5.4) | 3.0 |
| a snapshot | 1.8 (1.3-2.9) | 3.3 (1.5-4.8) | has no `BGSAVE` |
| table growth | 1.5 (1.2-2.0) | 3.4 (1.1-6.5) | 1.6 |
| the expiry of a million keys | 2.5 (1.6-3.5) | 1.5 (1.3-3.0) | 4.7 |
| the deletion of a hash of four million fields | 1.4 (1.2-2.6) | 1.9 (1.2-2.8) | 3.5 |

## Whole clusters

The runs in [the record of them](scale-at-56c292e.md) were at 6abb166, and the idle figures at a near ancestor. The overload ran at 485d337, and
the large shard and the comparison of `ack-after` modes at 17db333. The rolling restart ran at 02efcaf, and its longest outage was 45 ms against an aim of 50.

| Test | Aim | Measured | Outcome |
| --- | --- | --- | --- |
| The peak | No errors, FAILs or evictions, and most operations sharing no pipeline | None, and 64% | met |
| p99 at the peak | 2 ms and two round trips, which came to 72 ms | 81 ms | missed |
| A rack killed | 0.5 s | 0.48 s, and 0.55 s at worst | met in three runs of five |
| The same with 104 GB | 0.5 s | 0.59 s, and 0.65 s at worst | missed |
| A rack paused, and partitioned | 1.5 s, and 0.75 s if it can be | 0.86 and 0.93 s, and 1.10 s at worst | the first met, the second missed |
| A node's bus in a rack's loss | 1 MB in a second | 537 KB | met |
| Many nodes killed | 3 s for each shard that keeps two copies | 1.63 s at worst | met |
| From no process to serving, 1,500 nodes | 10 s | 3.1 to 7.4 s | met |
| An idle node's memory | 15 MB | 14.8 MB at 540 nodes, and 15.5 MB at 1,500 | missed at 1,500 |
| An idle node's bus | 10 KB/s, and 0.3% of a core | 1 KB/s, and 0.21% at the median | met |
| Three copies of 17 GB in sync after a restart | 60 s | 39 to 48 s | met |

With only a log and no snapshot, that restart took 94 and 102 s at f16cd75.

## The last sweep of the simulator

At 9e18054, 24 virtual machines of 8 cores ran `simulate --seed FIRST --seeds N --seconds T --probes`, half of them with `--nodes 540`. The four
mixes had equal time, with ranges that begin at 1,200,000,000 and every 100,000,000 after. A small seed takes about 45 ms of CPU time. One of 540
nodes takes about 45 s and 500 MB, and one of 1,500 nodes about 6 minutes and 4 GB.

| Clusters | Seeds | Replies checked | Failed |
| --- | --- | --- | --- |
| 3 to 24 nodes | 1,121,780 | 2.7 billion | 0 |
| 540 nodes | 1,077 | 20 million | 0 |

The sweep reached all 57 probes in the product. The rarest were `deposed_by_hello`, in 3 seeds, `pull_cut_short`, in 176, and
`member_cannot_follow`, in 302.

Two seeds from [earlier sweeps](clusters-that-stayed-down.md) still failed, so they were not in `failed_seeds.inc`. Neither gives a wrong answer.

| Seed | Failure |
| --- | --- |
| 192201658 | A shard needs `RECOVER`, but the node that is asked takes it to be electing. That node heard from a copy whose folder was emptied later, and the other copies did not. Asking one of the shard's own nodes works |
| 390600371 | Every node is killed and given a new address just after `CREATE`, before any seed node has saved the map. The cluster never forms again |

## The longest checks from outside

An unbroken hour of `tests/audit` with `ack-after memory`, 68 minutes in two runs with `disk`, and 114 minutes of
`quorate drill random` judged 24 million answered requests, and every promise held. The audit also ran on six separate
machines, with partitions and real power loss. [Another page](independent-check-56c292e.md) has each run and its commit.
