# Shedding only clients that ask again

**Gateways and clients:** Shedding only clients that ask again.

## The problem

[The first rule](overload.md) refused a connection that went on sending whole requests while it was not answered. A loader that paces itself does just that, byte for byte: the cluster tests used one class for both.
A count of 16 connections stood between the two, so 16 loaders were shed and a flood on 8 connections was not.

## Options

| Option | Result |
| --- | --- |
| Wait longer to see whether a window fills | Not built alone. `gen.py \| redis-cli --pipe` has no window, and with costly requests it meets no full socket for minutes |
| Never refuse, and only set connections aside | Not built. It keeps the answers in time, but the stale backlog of a flood at three times capacity takes four times the flood's length to run |
| Refuse when any waiting request comes again | Not built. A load of counters repeats itself |
| Twins at one lag, counted for the user | In the model, a loader with 300 random keys had 1,115 requests refused amid its user's flood, since some of its twins fell in step by chance |
| The same for the connection too | Eight loaders that cycled through 2,000 keys at ten times capacity had 4,494 refused. Those that got no answers could not show that they repeat answered requests too |
| A repeated read, if an eighth of the requests are reads | A model tester's four loaders, which sent `SCARD` after each write, had 557 of 2,800 writes refused |
| **Twins at one lag for both, voided by any heavy connection that cycles; or repeated reads, with more demanded of writers** | Chosen. [The design](../../docs/dev/design-overload.md#who-is-a-flood) has the rules. In the model, none of 108 kinds of loader is refused, and floods on 1 to 64 connections keep over 0.9 in time |

The price is that a flood which never repeats a request, or whose writes repeat anyway, is only set aside. The `large` flood of `bench/flood` cycles through 60 writes, so it is one of those.

## What else the work found

These are single runs on three busy cores.

| Fault | How it showed | Change |
| --- | --- | --- |
| A gateway's window did not count the requests that the forwarder keeps back from a link that is a second behind | 2,041 requests were in flight with a window of 9, and none of them could be shed. The flood tests through a gateway took 20 to 85 s, and one failed. This probably made `test_an_exempt_user_waits` unsteady too | The link has no room meanwhile. Those tests take 12 s |
| A turn was reckoned from a client's last 32 requests | By reading, cheap repeats under `ONCE` let 250 costly requests through at once | A turn ends at twice the window |
| Reads on their own link counted against the writes' window | 104 to 854 of a light client's 1,200 writes timed out, in six of seven floods from pools | Each link has a window. None timed out in seven floods |
| A fast flood filled the read-ahead after a few samples | Half of 64 connections were never judged: 0.14 in time, and no recovery | Its last input is sampled too: 0.83 |
| All input was searched for twins | Another user's p99 was 48 to 73 ms in a cheap flood (on the quiet machine) | At most 32 requests of each read: 13 to 18 ms (with no replicas) |
| A stretch could begin while its shard was silent | A new plot in the simulator | None begins after 100 ms of silence |

## Result

`bench/flood`, three runs of each build in turn, on eight cores of a 32-core EPYC with three other benchmarks beside it. The measured capacity varied by up to two thirds between runs.
"After" has the first four changes above. The bystander is another user at 3 times, and shares the login at 1.5 times.

| Flood | In time, before | After | Normal after, s, before | After | Bystander's p99, ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Direct, cheap, 3 | 0.67 to 0.84 | 0.53 to 0.71 | 0.8 to 1.1 | 0.9, and twice over 4 | 18 to 25 | 48 to 73 |
| Direct, costly, 3 | 0.81 to 0.90 | 0.92 to 0.93 | 0 | 0 | 17 to 18 | 16 to 17 |
| Direct, large, 3 | 0.69 to 0.77 | 0.65 to 0.70 | 1.9 to 2.4 | 1.4 to 1.9 | 137 to 172 | 130 to 182 |
| Gateway, cheap, 3 | 0.47 to 0.70 | 0.69 to 0.75 | 0, 3.5, over 4 | 0 to 0.9 | 26 to 52 | 30 to 36 |
| Gateway, costly, 3 | 0.87 to 0.95 | 0.88 to 0.94 | 0 | 0 | 18 to 19 | 16 to 19 |
| Gateway, large, 3 | 0.68 to 0.80 | 0.72 to 0.83 | 1.7 to 2.5 | 1.9 to 2.2 | 52 to 84 | 103 to 130 |
| Gateway, cheap, 1.5 | 0.81 to 0.94 | 0.63 to 0.89 | 0.6 to 1.2 | 0.8 to 1.3 | 25 to 32 | 28 to 34 |
| Gateway, pools, 1.5 | 0.96 to 1.13 | 0.82 to 1.15 | 0 | 1.6 to 2.2 | 24, and twice 1,000 | 17 to 36 |

The direct cheap flood got worse. Since those runs, the search for twins has been bounded, pools' queues have been cut to a quarter, and connections are sampled before they are heavy:
a trace showed 60 of 64 connections unjudged, because they had filled the read-ahead first. The table has not been measured again.
