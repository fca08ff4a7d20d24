# Client-side caching

**Gateways and clients:** Track reads on the shared link, and settle every doubt with a null.

## The problem

A model tester found that redis-py and node-redis do not connect with their caches on, and that every lookup of a surge price lands on one primary.
[The design](../../docs/dev/design-tracking.md) has the rules that came out of this.

## Choices

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a gateway hears of changes | An expectation on the shared link, so the read and its tracking are one step | `BCAST` to every gateway sends each of them every write. A link of its own for registering keys costs a round trip, or races with the read. A link for each client and shard is 180 links a client |
| What a failover or move does | A null invalidation | Closing the client would leave its pipelined writes in doubt in a planned hand-over |
| A tracked read at a replica | It is answered, and a null follows | With `MOVED`, a client that picks only replicas would never get an answer |
| `NOLOOP` at a gateway | The write names its client, and the invalidation repeats that | Matching invalidations with the client's writes in flight would hide another client's write to the same key |
| `BCAST` at a gateway | A link to each primary for each login and set of prefixes | On the shared link, two clients' prefixes could overlap, and a flood of invalidations would close the link of every client |
| How the table shrinks | It gives up one of 1,024 parts | One hash table stalls the thread as it grows, and returns no memory as keys leave |

## What went wrong on the way

- `Listener::key_changed`, which serves `WATCH`, skips a second effect on the same key. So `SET`, `GET`, `SET` in one transaction would have left the read cached. The tracker uses `effect_added`.
- The filter that hides other users' keys from `BCAST` also swallowed the null of a flush. A test caught that.
- redis-py 7.4 refuses to cache unless `HELLO` gives the server's name as `redis`. It now does.
- redis-py marks a key as in progress when it sends a read, and an error leaves the mark. After a hand-over, its retry of a `MOVED` sent nothing and waited for ever.
  An invalidation just before the refusal removes the mark.
- Invalidations first shared the subscribers' bound on unsent output, so one closed a client that was reading a reply of 48 MB.

## What a second reading found

A model that had not written the code read it for stale caches, leaks and unbounded memory. Each of these came from that reading.

- A gateway's table was shared by all users, and noted a key before the node had judged the read. So a user whose read got `NOPERM` heard of the key's next change from another user's link.
- A gateway did not check the right to `CLIENT TRACKING`, and a node did not check it for the expectation `TRACK`.
- A gateway's client could go to RESP2, read, and come back to RESP3. Its link dropped the invalidation in silence. `HELLO 2` is now refused while it tracks.
- A RESP2 client whose listener logged in as another user was told nothing for good. It is now closed.
- A standby applies entries with no listener, so its clients heard nothing. An invalidation that arose between requests also waited for the next request.
- One write's key was copied for each matching prefix, up to 257 times. A request's invalidations are now bounded.
- A gateway accepted `NOLOOP` and ignored it. The first design of it would have hidden a client's own write in doubt, which can run after that client's next read.
- The old gateway of a take-over never exited while it had a tracking client.
- The simulator's trace showed a needless null: an idle bypass link was closed after 10 s, which emptied every cache. A link that tracks now stays.

The first tests of real processes compared exact lists of invalidations, which a stall can change. Those checks are now in the unit tests and the simulator.

## Cost

`bench/tracking --count 400000` pipelines requests over 50,000 keys of uneven popularity to one node with no replica, and checks each reply. These are microseconds of processor time for one request:
the median and range of seven runs on a quiet 32-core AMD EPYC. They alternated with runs of the build before this feature.

| Request | Before the feature | Nobody tracks | Tracked |
| --- | --- | --- | --- |
| Direct `GET` | 0.46 (0.44 to 0.56) | 0.57 (0.46 to 0.65) | 0.73 (0.67 to 0.95) |
| Direct `SET` | 0.73 (0.59 to 0.87) | 0.68 (0.61 to 0.74) | |
| `GET` through a gateway, at the node | 0.46 (0.41 to 0.55) | 0.51 (0.41 to 0.54) | 1.36 (1.17 to 1.94) |
| `GET` through a gateway, at the gateway | 0.53 (0.47 to 0.64) | 0.60 (0.49 to 0.64) | 1.25 (1.11 to 1.77) |
| `SET` through a gateway, at the node | 1.10 (1.06 to 1.34) | 1.09 (1.00 to 1.28) | |
| `SET` through a gateway, at the gateway | 0.66 (0.61 to 0.83) | 0.63 (0.60 to 0.80) | |

The untracked direct `GET` was dearer in all seven pairs, though its path gains only a few tests of a null pointer. Two further checks on a busy machine did not confirm that.
Under `valkey-benchmark -t get -r 50000 -P 64 -c 8`, nine alternating runs gave 0.42 (0.34 to 0.52) before and 0.44 (0.31 to 0.50) after. Callgrind counted 3,206 and 3,190 instructions of the whole node for each `GET`.
These methods cannot resolve a cost of a few percent.

So a cache spares a node's processor once about half of the reads hit it, or three quarters through a gateway. A read through a gateway is two commands at the node. A bit in the tag could replace the first, which has not been tried.
