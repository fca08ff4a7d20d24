# Shedding only the clients that waiting does not slow

**Replication and the request's path:** Share time among users, and shed open loops.

## The problem

Five seconds at 1.5 times a shard's capacity took its answers in time to 0 to 0.07 of capacity, over the last three of those seconds, and they did not come back. Another user's p99 reached 880 ms, and 40% of a light client's requests failed if it shared the flood's login.
Socket buffers hid seconds of requests, and all connections were served in turn, so all were equally late. `bench/flood` counts the whole flood, and gave 0.22 (cheap), 0.36 (costly) and 0.31 (large) at three times capacity, with no recovery.

## Options

| Option | Result |
| --- | --- |
| Refuse by age alone (an earlier prototype) | 0.81 to 1.05 for costly requests, and 0.10 to 0.58 for cheap ones. It would refuse bulk loads |
| The same, serving connections whole in a fixed order | 0.52 to 0.95 for cheap ones |
| Size a gateway's window by its replies' delay | Not built. A slow disk looks like a queue, and the window would close |
| Queue parsed requests at the gateway | Not built. Leaving them unread needs no rule for writes in doubt, and shares the node's code |
| **Fair turns, setting aside, and refusing only open loops** | Chosen. [The design](../../docs/dev/design-overload.md) has the rules |

## What each step showed

These are single runs on four busy cores.

| Step | Before | After |
| --- | --- | --- |
| The scheduler, at 1.5 and 5 times | as above | cheap 0.75 and 0.85, costly 0.84 and 0.81, large 0.60 and 0.45 |
| Paced writers wait in the scheduler, and not at the gate | large 0.61, bystander 150 ms | 1.00, 33 ms |
| Shrinking `SO_RCVBUF`, a wrong guess, was replaced by `TCP_WINDOW_CLAMP` | cheap 0.50, no recovery, 79 TCP timeouts | 0.77, 0.4 s, one timeout |
| A gateway's window narrows while its link is congested | large: a window of 2,300, bystander 630 ms | about 60, 104 ms |

Other wrong guesses:

- Calling a client light by the length of its turns failed up to 128 of 1,200 holds, since a cold cache makes a hold slow. Now a client is heavy only if its turns do not suffice.
- Excusing only the shard that had an outage shed that outage's backlog at other shards. The simulator found it.
- With a crowd of four, a model tester's eight paced loaders had 72% refused. A crowd now begins at 16.
- Charging a gateway's new client a guessed cost made light clients heavy. Guessing twice the mean cost mended the bystander in a flood from pools, and shed a light client in 17 of 20 test runs. It is in `prototypes/overload-mean-cost.patch`.

## Result

Three runs each of `bench/flood`, on eight cores of a 32-core EPYC with three other floods beside it. The measured capacity varied by up to 80% between runs. These runs came before the change to `TCP_WINDOW_CLAMP` and the crowd of 16.
The bystander is another user at 1.5 times, and shares the login at 4 times.

| Flood | In time | Normal after, s | Bystander's p99, ms | Its failures |
| --- | --- | --- | --- | --- |
| Direct, costly, 1.5 | 0.85 to 0.93 | 0 | 17 | 0 |
| Direct, cheap, 1.5 | 0.58 to 0.90 | 3.3 or over 4 | 20 to 27 | 0 |
| Direct, cheap, 4 | 0.74 to 0.75 | 0 to 2.7 | 50 to 215 | 0 |
| Direct, large, 1.5 | 0.74 to 0.76 | 0 | 25 to 83 | 0 |
| Direct, large, 4 | 0.73 to 0.79 | 1.4 to 1.7 | 139 to 172 | 0 |
| Direct, pools, 4 | 0.67 to 0.91 | 0 to 1.4 | 20 to 29 | 0 |
| Gateway, costly, 1.5 | 0.92 to 1.00 | 0 | 19 to 21 | 0 |
| Gateway, cheap, 1.5 | 0.62 to 0.88 | 0.5 or over 4 | 30 to 37 | 0 |
| Gateway, cheap, 4 | 0.50 to 0.56 | 2.6 to 2.8 | 28 to 40 | 0 |
| Gateway, large, 1.5 | 0.81 to 0.86 | 0.5 | 31 to 43 | 0 |
| Gateway, large, 4 | 0.83 to 0.89 | 1.0 to 1.2 | 42 to 55 | 0 |
| Gateway, pools, 4 | 0.94 to 1.07 | 0 | 1,000 | 161 to 354 of 1,200 |

With one of three shards flooded through a gateway, 97% of all requests were answered in time, and holds on another shard had a p99 of 9 and 13 ms (two runs on four busy cores).

A calm request costs a node 80 to 110 more instructions (1.1 to 1.6%), and a gateway 115 to 200 (3%), as counted by cachegrind in user space.
