# Splitting the gateway's forwarder

**Gateways and clients:** Split the forwarder, with one pure function that decides.

**The problem.** `Forwarder` was one class in six files, with 71 member functions, and its `Request` had 58 fields. Seven functions decided when to give up, and two of them changed state as they answered. A client's order was spread over the client,
a table of all chains and a table of all former logins. An earlier attempt at threads moved a client and left its writes in doubt behind, so that a late one could overwrite an acknowledged write. Threads and overload control both need this code.

**What was built.** [Inside the gateway](../../docs/dev/gateway-design.md) lists the parts.

| Question | Options | Choice |
| --- | --- | --- |
| The states of an attempt | One variant of queued, sent, in doubt and cancelling; or a variant for where the request is, beside an enum for its doubt | The second. A write in doubt is also behind, waiting or sent, so one variant would need nine states |
| What `decide` sees | The request and the link pool; or plain values | Plain values, with an `Obstacle` that the sender names. Finding a link dials one, which a pure function cannot do. So `decide` is asked before the search, and again if that fails |
| Where chains live | One table for the thread; or one for each client | One for each client, so that the order is one object. A client that has been idle for a second frees its table |
| A client with former logins | Forbid it to move; or move them with it | They move. `N7_move` drops them, and the simulator catches that at its first seed |
| Waiting for room for a large reply | Inside `decide`; or apart | Apart, in `ReplyPace`. It never gives up, and it hands back tags as it waits |

**How I know that nothing changed.** The simulator's fingerprint covers the time of every event. It was the same before and after for seeds 1 to 1,600, with 8.5 million operations. The simulator has no users, so `Formers` rested on the
cluster tests, and now on a scenario too. One change is intended: errors are judged by their reasons, so a migration's `TRYAGAIN` counts as trouble with some keys only, as a restore's does.

**A wrong guess.** The folder was expected to lose about 300 lines. It grew from 2,318 to 3,175, since each class has a header and little had been written twice. Its longest file has about 350 lines.

## Processor time

`redis-benchmark -t set,get -r 100000 -c 50` ran through one gateway to two shards. The figures are the gateway's instructions for a request, as Callgrind counts them, in alternate runs.

| Version | No pipeline | Pipeline of 16 | Pipeline of 200 |
| --- | --- | --- | --- |
| Before | 4,366, 4,378, 4,384 | 3,597, 3,615, 3,629 | 3,703, 3,708, 3,711 |
| As first split | 4,504 | 3,762 | |
| With no call of `decide` for an untroubled request | 4,381, 4,383, 4,391 | 3,651, 3,651, 3,653 | |
| With `clear()` for the last chain, and rare cases tested before their calls | 4,270, 4,275, 4,277 | 3,563, 3,571, 3,572 | 3,756, 3,759, 3,762 |
| With the steps of a send and an answer inlined | 4,143, 4,144, 4,156 | 3,429, 3,436, 3,439 | 3,622, 3,628, 3,638 |

Before that last step the versions were also timed without Callgrind, but the machine was too loaded to show a difference. A request took 7.9, 10.9 and 11.3 µs before and 9.7, 9.9 and 11.3 after, and in pipelines of 16 it took 1.35, 1.44 and 1.71 µs before and 1.37, 1.43 and 1.46 after.
