# What the fixes of 0.3.1 cost

Build cf79844b took turns with 0.3.0 (2a5bf06c) on 32 quiet cores of an AMD EPYC, three times each. Figures are medians, with their ranges. Nothing was tuned.

```sh
bench/compare steady tollgate-p8 values-32k-p8 --keys 100000 --seconds 3 --repeats 1 --alone
TMPDIR=/dev/shm bench/failover --shards 180 --racks 7 --hosts 10 --rate 20000 --keys 100000 \
    --repeats 1 --seconds 2 --fault kill-rack --fault pause-rack
```

| Figure | cf79844b | 0.3.0 |
| --- | --- | --- |
| `steady`, thousands of operations per CPU-second | 10.4 (10.2-10.6) | 10.6 (10.5-11.1) |
| `tollgate-p8`, the same | 181 (180-190) | 194 (188-205) |
| `tollgate-p8`, p99 in ms | 3.26 (3.26-3.36) | 2.78 (2.72-3.01) |
| `values-32k-p8`, thousands of operations per CPU-second | 11.9 (11.6-11.9) | 11.7 (11.0-12.0) |
| 540 nodes, a killed rack, the prober's longest gap in ms | 157 (151-207) | 179 (169-183) |
| The same for a frozen rack | 239 (228-247) | 234 (228-365) |

Pipelined traffic takes about 7% more processor time. That has not been traced to a fix.

The later c6a64f63 was timed in the same way, but without `--repeats 1 --alone` for `bench/compare`.

| Figure | c6a64f63 | 0.3.0 |
| --- | --- | --- |
| `steady`, thousands of operations per CPU-second | 10.6 (10.0-10.8) | 10.6 (10.1-11.5) |
| `tollgate-p8`, the same | 191 (162-195) | 199 (182-211) |
| `values-32k-p8`, the same | 11.0 (9.3-11.6) | 11.9 (10.3-12.2) |
| 540 nodes, a killed rack, in ms | 184 (172-194) | 158 (152-273) |
| The same for a frozen rack | 270 (256-274) | 267 (227-305) |

Since 8a603763, a gateway's transaction with `PUBLISH` waits once for a paused hub. That took 0.42 s with replicas and 1.01 s without, against at most 0.07 s before (one run each).

Build bf1a1867 took turns with 0.3.0 in the same way, with faults of 20 s. These are the prober's longest gaps among 540 nodes, in ms.

| Fault | bf1a1867 | 0.3.0 |
| --- | --- | --- |
| A killed rack | 181 (154-191) | 193 (180-218) |
| A frozen rack | 245 (236-314) | 240 (223-262) |
| A paused primary | 467 (381-493) | 447 (410-491) |
| The same through a gateway | 454 (443-501) | 501 (372-509) |

The whole runs took 3% more processor time.

Build 2b0275ba has the same source, and ran the first command above.

| Figure | 2b0275ba | 0.3.0 |
| --- | --- | --- |
| `steady`, thousands of operations per CPU-second | 10.0 (9.8-10.3) | 10.0 (9.9-10.6) |
| `tollgate-p8`, the same | 180 (176-185) | 173 (172-173) |
| `tollgate-p8`, p99 in ms | 3.49 (2.98-3.49) | 3.10 (2.81-3.58) |
| `values-32k-p8`, thousands of operations per CPU-second | 11.4 (11.2-11.4) | 10.9 (10.6-11.2) |

So these runs do not show the earlier 7%. [Large replies now delay a gateway's other clients](../bugs/overload/large-replies-delay-a-small-write.md).
