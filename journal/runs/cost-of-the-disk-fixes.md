# What the fixes for disks cost on the data path

The fixes that slow writes for a compaction, zero the ring and start the log's writes on a kernel thread were measured together, with the other fixes between the two commits.
One shard of three copies ran on one idle 32-core machine, under `quorate bench`. Each figure is the median of three alternating runs of 8 to 10 s, with the range.

| | 93cf20d | 25eff17 |
| --- | --- | --- |
| A write's p50 at 11,000 operations a second, ms | 0.99 (0.97 to 1.09) | 1.04 (1.04 to 1.07) |
| Its p99, ms | 2.21 (1.82 to 2.43) | 2.27 (2.18 to 2.30) |
| Flat out on 100 connections, thousands of operations a second | 82 (69 to 84) | 76 (75 to 79) |
| `SET` of 40 KB flat out, thousands a second | 11.8 (9.9 to 12.6) | 9.1 (8.5 to 10.5) |
| Processor time of a whole run, s | 81 (80 to 84) | 86 (85 to 86) |

Only the processor time differs by more than the ranges. Large writes were slower in each of the three pairs.
