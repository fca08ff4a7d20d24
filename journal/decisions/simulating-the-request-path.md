# The real path of a request runs in the simulator

**Subject:** Real gateways and direct clients talk to nodes that run the real stream, dispatcher, checks, executor, copy, store and agent, under one seed.

## The problem

A model's review of 0.3.1 found that most wrong answers had come from the path between a node's socket and its shard, and that no simulator ran that path. `Dispatcher` and `Checks` held real sockets and clocks.
The gateway's simulator talks to a stand-in, which lets a request run although the one before it was refused, and which has no replication.

## The options

| Option | Result |
| --- | --- |
| Make `Connection` hold an abstract socket in place of its base `net::Stream` | Not built. Each reply would pay several virtual calls, and the stream's own rules for backlog and positions would stay outside the simulator |
| Real Unix sockets under the simulator | Not built. The order of events would be the kernel's |
| A `net::Medium` in place of a stream's socket | Chosen. A stream looks for its medium only once it has found that it has no socket, or at its close |
| Put the dispatcher into the gateway simulator's stand-in | Not built. `Checks` needs a real `ShardCopy`, and so a disk and an agent |
| Let a node of the cluster's simulator host a `Tenant` in place of its `Front` | Chosen. Without a tenant, that simulator draws the same numbers as before |

Time comes from a `node::Clock`. The simulated one adds up to 200 µs at each reading, so that turns end and clients queue.

The stand-in stays for now. It has hubs, load notices and faults that real nodes show only rarely, and the gateway's broken switches rely on those.

## What it checks

`request_seeds` reuses the gateway simulator's applications and its check of lists. It adds charges under `ONCE` in six forms, pipelines whose order must hold behind a refusal, and consumers that close.
A seed has about 10,000 requests, and took 0.6 s on a busy machine.

| Broken switch | First seed that catches it |
| --- | --- |
| `S6_order`, `S6_followers`, `S6_redirect`, `S23_abandon` | 1 |
| `S23_round` | 5 |
| `N11_consumer` | 6 |
| `S1_read` | 11 |

With no switch broken, seeds 1 to 400 passed with 4.1 million requests. So the simulator has found no bug of the product yet.

## What failed

At first `S1_read` and `S23_round` went uncaught for minutes, and `S23_abandon` needed 127 seeds. A primary that is cut off closes its gate at about the time that it is replaced, so the window was tiny. Slowing that primary's clock to a tenth opened it.

The first seeds did not replay. A node that died closed its connections in the order of a hash table, and the keyspace's tables had a random secret. A snapshot also names its stage from `getentropy`, a load uses threads, and the size of the data is that of a heap which all simulated nodes share. The harness pins all five.

## What it leaves out

The node's wiring is a copy of `Server::turn`, and `GATEWAY HELLO`, `MAP` and `EPOCH` have small handlers of their own, since the real ones need every part of a server. There are no hubs, users, standbys, reads at replicas, expiry in the background, TLS or full socket buffers.
