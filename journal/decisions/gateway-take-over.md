# Replacing a gateway, and rehearsing the peak

**Gateways and clients:** Pass a gateway's connections to its successor.

## The problem

A restart of a gateway closed every connection, so each upgrade gave applications errors.

## Options

| Way | Outcome |
| --- | --- |
| Pass on only the listening sockets, as [the draft](../prototypes/draft-0.3.0.patch) did | Not enough. Pools keep their connections for months, so the old process would never end, and a deadline brings the errors back |
| Pass on requests in flight too | Not built. All of a forwarder's state would become a format between releases |
| **Pass each connection between two of its requests** | Chosen. TLS sessions and subscriptions cannot go, and stay with the old process |

The first version forgot to send a client's writes in doubt, so such a write could run after the client's next one. The simulator's new scenario found that before it was merged.
A model tester then got `NOSCRIPT` twice in 130 replacements, because a script that had just run at one gateway lay unread at the other. An `EVALSHA` now reads the channel first.
The unit's `ExecReload` line is tested with a stand-in for systemd's socket, and has not run under systemd itself.

## The peak in small

`TMPDIR=/dev/shm bench/gateway-peak --shards 12 --racks 4 --hosts 3 --keys 100000`, on four cores of a busy machine. Each run kills, pauses and cuts off a rack and replaces every gateway, once or twice.

| Load | Runs | Failed requests | The slowest write |
| --- | --- | --- | --- |
| 40,000 a second on 60,000 connections, through 7 gateways | 2 | none | 0.44 and 1.0 s |
| 120,000 a second on 3,600 connections in pipelines of 32, before gateways gave clients turns | 4 | none | 0.9 to 1.3 s |
| The same, with turns | 4 | 7,726, 7,955, 0 and 120 timeouts | 1.1 to 3.2 s |

No answer was wrong, and a replaced gateway with 8,570 clients ended within 2.6 s. The second load nearly fills the cores, and other work on the machine varied between the runs.
A trace showed that short turns went first for seconds while a failover's backlog drained. In one second, 2,853 turns with a mean estimate of 44 µs waited under 50 ms, and 736 with 316 µs waited over 800 ms.
[A better estimate](../prototypes/turn-estimate.patch) lowered the median but not the timeouts, on cores that were overloaded by then.

Five further pairs of runs alternated the two builds. With turns, two runs had timeouts. Without turns, none had any.
A trial that caps a new client's estimate at twice the mean turn then had timeouts in four runs, three of which carried only 51,000 to 94,000 requests a second. Those four had no run of the other build beside them, so the
cause may have been other work on the machine. Two later runs of that trial, in turn with the build without turns, had no timeout. So the question is open.

## A stop just after the new gateway serves

An old gateway that got SIGTERM before it had read its successor's word closed its clients. By reading, that word can wait behind a large script. The old gateway now puts a stop off for 3 s from when it meets a successor.
On two crowded cores, `test_a_client_keeps_all_that_it_has_set_up...` failed 10 of 109 runs before, and none of 164 afterwards.
