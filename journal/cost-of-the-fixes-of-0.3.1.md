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
