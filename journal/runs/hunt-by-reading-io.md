# A hunt by reading: io_uring, TLS and the last changes

The earlier hunts had not read the io_uring code or direct writes, and had not checked OpenSSL against its manual. This one did, and
[the assumptions](assumptions-checked.md#io_uring-direct-writes-tls-and-rediss-formats) have a table of their own. It then read each of the release's last changes,
since those get the least testing.

## What was found

| Fault | How it showed | Fix |
| --- | --- | --- |
| With io_uring, bytes could be sent twice | The owner of a broken stream was told before the turn's other writes had been counted. If it then sent a large message on another stream, bytes that had just left were repeated | All writes are counted first (c6a1cf9) |
| An idle TLS connection kept room for its largest message | OpenSSL's memory buffers never shrink, and no limit counted them. See below | A session has a BIO of its own |
| Outgoing TLS did not send the server's name | By reading. A proxy in front of several servers chooses by that name | The tools and the gateway send it, unless the host is an address |
| A gateway's subscriber lost messages with no fault | In 6ed58ef, a second feed that joined ahead of the first made the first one's messages look late. 13 of 450 new subscribers of a busy channel had a gap, of up to 90 messages | A new feed leads only once it has overlapped (2d40ee3). The same run gave 0 of 450 |
| A revoked password went on working at a gateway | In 6ed58ef, it outlived `CLIENT KILL USER` and `ACL DELUSER` | Nodes can end such a login (2d40ee3) |
| Through a gateway, a shard that refused writes refused some reads too | A node refuses what lies right behind a refused request for its slot, and a gateway's clients share a link. Both requests were retried after the same pause, so the read stayed behind the write until `--hold-time` ended. With 30 writers and 30 readers of one slot, 26 to 29 readers got an error in each of four runs | Reads retry after three quarters of a write's pause. No read failed in four runs |
| A lone primary that could not save a changed user would admit no replica | By reading, before it landed | The primary compares the users that it has in force (58a6b8d) |

### Idle TLS connections

500 clients each read one value of 300 KB from a node, and then stayed idle. The node's resident memory grew by 285 KB for each of them, and now grows by 18 KB.
That is one run each, on a busy machine.

Replacing the memory buffers whenever they were large and empty would have been a smaller change, and was not built. The session's own BIO reads straight from the
bytes that arrived and appends straight to its output, so there is no buffer to shrink, and one copy fewer each way. `tests/unit/net/tls_test.cpp` counts OpenSSL's allocations:
after 256 KB each way, a pair of sessions kept 1.3 MB, and must now keep under 4 KB.

### A read behind another client's write

The node could instead have exempted gateways' links from that rule, since tags keep their order. That would change a safety rule at the last minute to save a retry, so it was not built.

## Suspicions that were wrong

**Delay might pass for loss.** A primary counts a link's losses as its retransmissions less the duplicates that the far end reports, and links retransmit after 5 ms. So spikes of delay
might have convicted a sound replica. One TCP connection was run through a tun device that lost nothing, for 18 s at a time, with a batch every 2 ms and spikes of 15 to 68 ms.

| The path | Runs | Most packets counted as lost | Most slices with losses that came to 3%; eviction takes 16 |
| --- | --- | --- | --- |
| Keeps order, batches of 300 B or 6 KB | 8 | 2 of 7,626 | 1 |
| Reorders heavily, 300 B | 1 | 8 of 7,887 | 2 |
| Reorders heavily, 6 KB | 1 | 348 of 39,980 | 10 |

So only heavy reordering comes near it. The limit was 12 when this was run.

**A gateway's queue for an overloaded shard might starve or reorder requests.** 250 clients kept a shard 2.7 s behind, each checking its own counter. The longest wait was 2.9 s, or 3.7 s with
the primary killed or paused midway, and no reply was wrong or an error. One run each.

**Tools might go wrong while shards are handed over.** Two shards were handed over 94 times in 17 s. Meanwhile `user`, `set`, `reload`, `hotkeys` and `reshard` each succeeded 8 times of 8, and
a gateway's `SCAN` and `DBSIZE` found all 60,000 keys each time. One `backup` of 8 failed with an error, after its four tries. After 43d1101, 20 of 20 restores of three saved shards into two
were right, through 42 hand-overs.

**Holding a returning node's keyless commands might lengthen an outage.** With a password set, a rack of three was killed or paused for 4 s. `CLUSTER SLOTS` on a new connection never took over 20 ms at any
running node, before or after the rack returned. One run each.

## What was read

- Every change to `src` from 7b4c0d0 to f9080fb, where the code was frozen, most of them before they landed.
- What the earlier hunts had left: the table of stored replies, `CLIENT` and `CLUSTER`, and the tools' sizes and hot spots. The renewal's driver, which the simulator runs, is still unread.
- Once more, with no finding: the gateway's forwarder, logins, subscribers and rules for commands, reading the log for a lagging copy, eviction, notifications and undo.

## The tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `BusyMachinesAreLeftAlone` | It allowed one eviction in 60 s. It now allows none after the first 6 s, and another story judges those 6 s over ten seeds | **Looser in one way.** Two evictions at the onset of one run used to fail, and now pass. The new story first allowed 10 in all, and now allows 5, and 2 in a run. The measured mean is 0.2 a run |
| `ASickReplicaIsRoutedAround` | It lost its limit on the median | Restored |
| The other stories of sickness | Every seed must meet the limit, links are capped at 20 KB/s again, and more plans are drawn | Stricter |
| `S12_one_roll` and the other forks | "An older epoch was not refused" also counts as catching the broken rule | As strict, since that is a breach of promise 3 |
| A gateway's subscriber across a failover | It demanded an order between two channels, which no page promises, and which 2d40ee3 no longer keeps | The test was wrong. It now demands each message once, in order within its channel |
| The stories of reads that share a sync | Removed with that feature (ed0af75) | Right. A new story bounds a follower's sleep |
| The audit's slow machine | A copy 40 ms away may stay if another shard is noisy too, and must then go at 150 ms | The test contradicted the manual. Its bar for noise, 8 ms, is a little under the manual's 9.2 |
| The audit's judges (99bc825) | Leases are timed only until a clock is stepped, and a scan may get `invalid cursor` across a change of secret. A connection from before a gateway's restart may break after it | The first two come with new faults, and the order of leases is checked throughout. The third excuses a connection that was already dead |

## Left as it is

- A `SCAN` that began while a node stood in for a down shard ends normally if that shard returns midway, though the client's map may lack the shard. By reading only.
- A gateway may send a read as a write, when a write of the same client and slot follows it closely. A shard that refuses writes then refuses that read too. By reading only.
- A follower that cannot save the cluster's users is not admitted until it can. By reading only.
