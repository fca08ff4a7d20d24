# The gateway: how it sends again, and what it costs

**Gateways and clients:** Run a process beside the application that sends again.

`stored-replies.md` has the shard's side.

## The problem

The servers fail over in a fraction of a second, but ten of twelve stock clients hung for a minute or more on a frozen node, and seven re-sent
writes. A process beside the application can close the dead connection and recognise its own re-sends. It must then keep each client's order
through any number of retries, on links that many clients share, and it must cost less than a proxy that promises nothing.

## Order on a shared link

A client's unanswered requests for one slot form a chain. Only the head may wait for its shard, and another may leave only right behind the one ahead.
When one must go again, those behind it are marked, which is TCP's go-back-N. That made the tag's `after` needless for reads: a marked read's reply is
simply dropped. So reads carry no tag at all.

A write must not follow an unanswered read, because the read may be sent again and would then see it. Three ways were weighed:

| Way | `GET k, SET k` four times in one pipeline | Why |
| --- | --- | --- |
| The write always waits | Not built: five rounds | A library with one hash tag would wait at every change from read to write |
| Reads that are held back anyway go as writes (c0f9d24) | Two rounds: 1,070 and 1,140 µs | The first read has left before the write is parsed |
| **Parse a batch first, then send; unsent reads ahead of a write go as writes** (59c0a89) | One round: 840 and 930 µs | Chosen |

Those times are medians of 1,000 pipelines from a Python client on a busy machine. The change was made to speed up pipelines of 16 over skewed keys, which ran at half
the direct rate on the busy machine. That guess was wrong: on a quiet machine they ran at 0.71 to 0.78 of the direct rate before, and at 0.59 to 0.76 after, with
other changes in between. It stays for pipelines on one slot. A stored read goes into the stream and onto three disks, so it is done only while the client's recent
replies are under 16 KB.

## Other choices

- **One thread.** A gateway serves one application machine. At 600,000 pipelined operations per CPU-second, 63% of its time was in the kernel.
- **A link of its own to each node, for the map.** A push on a shared link would wait behind a request that the node is holding for the election.
- **No early send to candidates.** The links to them are open and logged in, so the push and one re-send cost 1.2 to 2.4 ms after the take-over, in six runs.
  Sending early could save at most that, and would put every write in flight in doubt at two more nodes.
- **"Down" is a hint.** A node that is cut off calls healthy shards down. So the gateway always tries the primary, and the word only shortens its patience.
- **After one request has waited in vain, the next do not wait.** Otherwise a pipeline of 200 writes to a dead shard would take 200 times 2 s. Reads and
  writes are judged apart, since a shard with too few copies still serves reads.
- **A client's window follows the size of its replies.** With a fixed 512 requests, a pipeline of `GET`s of 1 MB values could pull 512 MB into the gateway, and its
  client be closed for memory, where a node would only have slowed it down.
- **`SCAN` walks the slots, not the shards.** A cursor that held a shard's number would miss a slot that moved from a shard still ahead to one already done.
- **Any user may send `MULTI` on a gateway's link.** The commands are already on the wire behind it. If `MULTI` were denied they would run one by one, untagged, and
  again at each re-send.
- **The gateway keeps to the first cluster that it meets.** Addresses are reused, and a new cluster's epochs start low.

## An overloaded shard

At 2,000,000 operations a second on real machines, the gateways' metrics counted 94 `TRYAGAIN`s and 581 `INDOUBT`s. The first guess was that the hot shard's table of stored replies had filled.
The raw reports say otherwise. No generator received either error, and the slowest request took 3.9 s, against limits of 10 and 30. Each of the 47 gateways that counted one had a generator with timeouts of its own.
So those were requests of clients that had hung up, for which the gateway waits only 250 ms. Since 6ed58ef they count as abandoned.

Overloading a shard on purpose then found a real fault. A shared link was closed once its oldest request was 10 s old, even while replies poured in. That put every write on it in doubt and sent them all again, to the
back of the same queue. The rule was meant for a node that holds each request and then refuses it. It now applies only after a refusal, and never within a second of a final reply.

That rule had also been the only bound on the queue, when clients time out and connect again. So a link whose node is a second behind now takes no new request. Those wait in the gateway, where one can be dropped unsent.
A fixed window of requests was not built: 1,000 is too few for a pipeline over a long link, and far too many for scripts of 20 ms.

One shard of three copies, 20 gateways, and scripts of 2 ms; one run before and two after, on a busy machine:

| Clients | Before | After |
| --- | --- | --- |
| 300, each with one pipeline of 61 requests and no timeout | 7,536 `INDOUBT`s and 232 `TRYAGAIN`s of 18,300; 35,859 re-sends | No error and no re-send. The longest wait was 44 and 47 s |
| 200 that send 21 requests, and connect again after a timeout of 3 s, for 30 s | 60 links closed, 10,269 re-sends; the queue was gone 0.8 s after the load | No link closed and no re-send; gone after 1.7 and 3.8 s |

In the second row nearly every pipeline timed out, both before and after. The queue is served in order, so at such a load every request waits about as long as its client will.

## Subscribers

Each subscriber has links of its own, so that `PUBLISH` and `PUBSUB NUMSUB` count clients and not gateways. Its connection stays open through a failover, so it cannot
know that it missed messages. Three remedies were weighed:

| Way | Outcome |
| --- | --- |
| Subscribe at two nodes, and drop duplicates | Not built at first. It doubles the traffic, and messages had no id at the time. Later chosen for the other channels; see below |
| Route every channel by its slot | Not built. One publisher's messages to different channels would lose their order, which a pattern's subscriber sees |
| **Route a channel by its slot if it has a hash tag**, and hold its messages for 15 ms after a take-over | Chosen |

With a message every 1.3 ms or so from another gateway, and the subscriber's node frozen, a plain channel lost 173, 1 and 172 messages in three runs, and a tagged one 1, 1
and 0. After a crash they lost 1, 3 and 4, against 1, 0 and 0. None came twice. The one that is lost was in flight: its reply is stored, so the repeat publishes nothing.

Once messages had ids, patterns and plain channels got the second link after all, at a replica of the same shard (6ed58ef). Its first version lost messages with no fault at all. A link that joined midway could be
ahead of the older one, whose messages then looked late: 13 of 450 fresh subscribers to a busy channel had a gap, of up to 90 messages. Since 2d40ee3 a new link's messages wait for a second while an older link exists, and the same
test gave 0 of 450. The price is that two channels' messages can overtake each other, which a node never ruled out either. One test had relied on that order.

## Logins and users

- **A password's rotation.** A link logs in as its client did, so removing the old password broke clients at their next new link, where a node would have kept them. A login now borrows a newer password of the same user, if the
  gateway saw both work at once (6ed58ef). That at first let a leaked password outlive `CLIENT KILL USER` and even the user's deletion. So a borrowing login ends when a live node closes one of its links (2d40ee3).
- **A reserve of stored replies for each user** (82c3e09). Any user who had logged in could fill a shard's table, and so stop every gateway's writes to it. A user with under an eighth of the limits is now exempt from them.
- **`WAIT` follows moved slots** (6ed58ef). It asked only the shards that the client had written to, which might no longer hold those writes.

## Direct clients

Two kinds of help were weighed for clients that have no gateway. A node already names the first candidate in `CLUSTER SLOTS` and `MOVED` once it knows that the primary is dead, and the candidate holds requests until it has won.
Holding a request for the map until the election ends was not built. It would add something only when the first candidate loses, which costs one more `MOVED`. It would also delay every client that starts meanwhile, and
whatever follows the request on its connection, for shards that are healthy. Neither helps before the primary is known to be dead, which is most of the outage of a frozen node.

## What the checks found

- The seeds found no fault in the first version: 3,000 seeds and 17 million operations. All 13 broken switches of that time were caught. `N7_after` took 361 seeds until the simulated
  node was made to refuse single requests at random, and then 10.
- The drills did find one, in five scenarios with a dead shard. A `WATCH` that was refused made the connection's next transaction abort, however unrelated. It had been
  written on purpose, as the cautious choice, and the simulated application relied on it by ignoring `WATCH`'s reply. Redis gives a failed `WATCH` no effect. Now it aborts
  only a transaction that was sent before the client could have seen the error, and the simulated application checks the reply.
- The outside check, `tests/audit`, then found four more, all in what the seeds did not draw. The seeds now publish, run scripts with no key, and lose replies during a move.

| What it saw | Cause | Fix |
| --- | --- | --- |
| `INDOUBT` after 2 s, with a horizon minutes in the future | The reply of a write with no key lay in some slot. When that slot moved, the shard dropped the reply and raised its horizon to the session's latest stamp. Gateways then jumped past it, and pushed it further at the next move | Such a reply stays with its shard (`N6_stray`), and its tag names the shard, so that no other runs it |
| A subscriber heard a message twice | A partition held the message's copy for the node to which the subscriber then moved | Messages carry ids on gateways' links (`late_message`) |
| A pipeline waited 63 s, against limits of 10 and 30 | Only waiting requests had deadlines, not those in flight. Also, a shard's outage for reads was forgotten while the client waited out the one for writes, and the other way round | Deadlines are checked before each send and in flight, and a proven outage is remembered. A test pipeline went from 102 s to 6 |
| Gateways refused a cluster after the recovery of its roll | Its id had changed | A successor's id is derived from the old one |

## Cost

Thousands of operations per CPU-second, in each of three runs of `bench/gateway --repeats 1 --seconds 3` at 13807b0, on a quiet machine:

| Load | Gateway | nutcracker | The shard, behind the gateway | Behind nutcracker | With no proxy |
| --- | --- | --- | --- | --- | --- |
| One client | 18, 16, 14 | 14, 14, 14 | 4.0, 3.6, 3.5 | 3.6, 3.4, 3.2 | 3.7, 4.0, 3.2 |
| 11,000 a second | 26, 29, 27 | 23, 25, 23 | 11.0, 11.7, 11.1 | 11.1, 12.0, 11.0 | 12.6, 13.6, 12.2 |
| Flat out | 93, 109, 108 | 47, 67, 51 | 191, 212, 195 | 149, 185, 148 | 77, 75, 65 |
| Pipelines of 16 | 509, 600, 601 | 129, 228, 176 | 250, 316, 324 | 217, 367, 298 | 294, 428, 326 |
| Mixed sizes, pipelines of 8 | 163, 71, 187 | 112, 46, 124 | 112, 45, 126 | 99, 36, 125 | 99, 46, 117 |

The aim was twice nutcracker when pipelined. Small values give 2.6 to 4.0 times, but mixed sizes only 1.5: there the kernel takes 58% of the time, and copying most of the rest.
At 11,000 a second each operation costs two wake-ups in either proxy, so the lead is only 1.15.

Larger spare buffers and a prefetch of the next request (b484508) were meant to close that gap, since a profile on a busy machine put a tenth of the time in growing buffers. They gained nothing that a quiet machine could show, and
were removed. These are alternate runs of 2 s on mixed sizes:

| Build | Gateway | nutcracker, in the same run | Ratio |
| --- | --- | --- | --- |
| 17b638a, without them | 224, 218, 153 | 137, 141, 102 | 1.63, 1.55, 1.49 |
| 798b4d8, with them | 205, 203, 164 | 122, 133, 128 | 1.68, 1.52, 1.29 |

So the aim stays missed for mixed sizes. The manual has the first row, and 798b4d8's figures for the other loads. There, pipelines of small values gave 2.6 to 2.7 times nutcracker, and 200 connections flat out 1.5 to 1.9.
What is left is copying: 14% of the time in the kernel, and 11% in the gateway. Even with none of the second, the ratio would be 1.8.

## What exactly-once costs a shard

Comparing the shard behind the two proxies seemed to show no cost: it was between 14% worse and 32% better behind the gateway, run by run. But each proxy batches differently, and that hid it. `bench/stored-replies` sends identical batches with
and without tags, in alternate slices of 250 ms. These are three runs at 798b4d8, on a quiet machine:

| In flight | Extra processor time | Stored bytes |
| --- | --- | --- |
| 16 | 3.0, 3.3, 0.3% | 840 |
| 256 | 15.6, 13.7, 18.2% | 8,000 |
| 4,096 | 30.5, 22.9, 25.5% | 130,000 |

Memory follows the requests in flight, as intended. The aim of under 10% of processor time holds for shallow batches, such as those of 100 gateways that bring a shard 11,000 operations a second, and is missed for deep ones. A profile on a busy machine
showed no single cause. `SessionTable::store` was the largest part, at 3% of all samples, half of it in cache misses on the old replies that it drops. The rest is spread over parsing the tag, and writing, sending and applying one more effect on three copies.

## The wait after a take-over, in a large cluster

The aim was 20 ms and a round trip. `bench/failover --gateway --racks 7 --keys 100000 --repeats 2` ran once for each row at 798b4d8, on a quiet machine with the folders on tmpfs. The figures are the median, p90 and worst of all
the shards that were taken over, in ms.

| Options | Killed rack | Paused rack |
| --- | --- | --- |
| `--shards 30 --hosts 3 --rate 10000 --connections 1000` | Not timed, but the whole outage was 29 at worst | 3, 5, 5 |
| `--shards 180 --hosts 10 --rate 20000 --connections 3000` | 47, 72, 124 | 51, 63, 67 |
| The same with `--rate 50000` | 98, 108, 185 | 100, 114, 193 |

It is met at 90 nodes and missed at 540. There the middle shard's first write came 30 ms after the middle take-over, against 2 or 3 at 90 nodes. The one lone primary whose loss could be timed took 9 ms. So the cost comes with a rack's loss, when 460
nodes handle the news on the cores that the gateway uses too; how much of it separate machines would remove is not known. The last row was an overload. The one gateway carried 38,000 operations a second, and 521,000 requests timed out.

The guess that the gateway spends that time on its map of 180 shards found no support. In a profile at that size, on a machine too busy for the run to finish, the map and the upkeep of links took 3% of its time, and the kernel 74%. Nothing was changed.
