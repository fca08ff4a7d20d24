# A gateway says whether its clients are independent

**Gateways and clients:** Gather the requests of a gateway's clients.

At 11,000 writes a second, a gateway's writes cost the nodes up to 1.7 times as much as direct ones. A primary [rests between rounds](resting-between-rounds.md) only if few requests follow their connection's last within 3 ms, and on a shared link nearly all do.

The node cannot tell by itself. Fifty clients in a closed loop, whom a rest would slow, look the same on a link as two thousand independent ones. So the gateway applies the node's test to its own clients, and sends `GATEWAY PACE` when the result changes.

`TMPDIR=/dev/shm bench/gateway-threads --shards 1 --rate 11000 --keys 20000 --connections 200 --threads 1 --seconds 2 --workload set --ways direct,0,8x0`, on four cores of a busy machine.
Each cell has the three nodes' processor time for a write, over that of the direct run just before it.

| | One gateway | Eight gateways |
| --- | --- | --- |
| Before | 1.25, 1.46, 1.30 | 1.28, 1.68, 1.56 |
| After | 0.80, 0.70, 0.79 | 1.01, 0.81, 0.98 |

Such clients now wait for the rest as direct ones do. That adds about 0.4 ms to a direct client's median, and was not measured again here. The p99 did not rise.
