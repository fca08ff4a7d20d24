# A hunt by reading: the gateway, the links and the new rules

The gateway's simulator runs its forwarding, with one user and few subscribers. Logins, rights, limits, shutdown and most of the commands that the
gateway answers itself lie outside it. So a model tester that had not written this code read it, and reproduced each suspicion before fixing it.

## What was read

All of `src/gateway` and `src/client`; TLS, signing, streams and listeners in `src/net`; what changed since 56c292e in `src/node/links` and `src/node/bus`;
the proposer, the acceptor and the rules of succession; and rounds, the wait set, a follower's side, repair and probation in `src/replication`.
The `io_uring` code, the renewal's driver and the node's table of stored replies were not read.

## What was found

| Fault | How it showed | Fix |
| --- | --- | --- |
| A subscriber kept its first login | After `AUTH` as another user, `SUBSCRIBE` was judged by the earlier user's rights | Its links send `AUTH` too, so its subscriptions stay, as at a node |
| A `SUBSCRIBE` that failed delivered messages | With one of two shards down, the client got `TRYAGAIN` and then a message as the reply to its next command | Messages that come before the whole command is confirmed are dropped |
| `WAITAOF` asked the wrong shards | A write's shard was noted from the map before the write was sent. With no map yet, `[1, 0]` came from a shard that had none of the writes | The shard that answers is noted |
| `WAIT` and `WAITAOF` vouched for a write in doubt | `[1, 0]` after `INDOUBT`, where a node gives 0 | They give 0 once |
| A second user took over a cached script | The first got `NOSCRIPT` on other shards | The cache is by user |
| The map went stale for good | A gateway with no login of its own borrows one and keeps one spare. Once both users were removed it fetched no map, though a third was still logged in | It checks the logins in use again |
| One client kept the gateway from stopping | It had requests waiting and did not read | It is closed after `--hold-time` |
| Subscribers' links had no limit | The manual counted them as private links, and the code did not. A pattern for notifications takes one to every node | A sixth of the descriptors |
| `RESET` got an old connection closed, at nodes too | The minute for logging in ran from the connection's start | It runs from when the connection was last logged in |
| An encrypted TLS key made the process wait | OpenSSL's default callback asks for a pass phrase on the terminal or standard input. A reload does that on the thread that serves clients | It is refused |
| A healthy copy stayed on probation for ever | Beside a lone primary it had to answer within half of `evict-after`, however slow the disks were. Seed 305000534 showed it, with syncs of 20 ms and `evict-after` 50 ms | The primary's own disk sets a second bar |

`tests/cluster/test_gateway_connections.py` has a test for nine of these, and the probation has a story. Each failed before its fix. The fault with `RESET`
takes 73 s to show, so it was checked by a run before and after, and has no test in the suite.

For the subscriber's login, dialling its links anew would have been simpler. But clients that renew their password on a live connection would then lose messages.

## Suspicions that were wrong

- A user who may not send `MULTI` would have its queued commands run one by one. The node lets every user send it on a gateway's link.
- `WAITAOF` on a borrowed link would cover no write. The node syncs the whole stream, and not one connection's part.
- A timeout of 10^15 ms would overflow the clock. The clock counts microseconds, so it fits.
- `getpeername` fails for a connection that was reset before it was accepted. That gives an empty address, and throws nothing.
- `ONCE` could carry a blocking command or a subscription onto a shared link. The node lets it do neither.

## The new rules

No breach of safety was found in these.

- **S16.** Two nodes could share the number after a roll's start only if each led the latest chosen record. A node holds the roll only with records as new as its floor,
  and a later record in doubt bars it. A run cannot reuse a number across a renewal, since its epochs only rise, and a restarted run leads nothing. Slot moves, which
  compare epochs across shards, take ordinary ballots.
- **N1.** Each caller of `executed` passes the keys that were written or read, or none, which stands for all. A `RENAME` names its source by the deletion that follows it.
- **N2.** A follower acknowledges nothing past the clearing of its mark until that is synced.
- **N3.** The promise in a report goes through the same function and the same sync as any other.
- **N4.** The dirty keys cover both ends of a `RENAME`, and grow with `COPY`. A small value is spelled out in the effect, so it spreads nothing.
- **Early eviction** only asks for a ballot. The wait set changes when the record does.

## Assumptions about Linux and OpenSSL

- `TCP_RTO_MIN_US` is option 45, as the kernel's patch has it. The kernel refuses less than two ticks, so at 100 ticks a second it refuses the 5 ms that links ask for, and they keep 200 ms. That is not fixed.
- By tcp(7), `TCP_USER_TIMEOUT` also ends a link whose peer's window stays full. Replication links use keep-alives instead, so a busy replica keeps its link.
- What OpenSSL does with an encrypted key was tried. Its other calls were read, and not checked against its manual.

## Left as it is

- `ONCE` around `EVALSHA` does not use the gateway's script cache, so it can get `NOSCRIPT` where a bare `EVALSHA` would not.
- `WAIT` and `WAITAOF` leave out a shard that has since given away all of its slots.
- If reading changed TLS files fails for a passing reason, they are not read again until they change once more. That was fixed later.

## The fault tests that changed

Each change to an existing fault test since 56c292e was read too. Two had weakened the simulator, and were undone:

- Every lost packet was sent again after 8 ms, which Linux allows only from 6.15. Half of the seeds now wait 200 ms again, except those that demand quick routing around a sick machine.
- A latency of 5 ms was no longer drawn with a node timeout of 400 ms.

The first 3,120 seeds with those back had one failure, the probation above. The same ranges had none without them, in 3,040 seeds. Its cause was not the slower
retransmission, which only led the seed elsewhere. After the fix, 2,080 new seeds passed.

The drills for sick machines had swapped a delay of 200 ms for one of 20 ms, for which the node may rightly stay. They now have both, and passed twice each on a busy machine.

These gaps remain:

- The tests for sick machines were eased after they failed. The stories have since [got their first limits back](../decisions/slow-is-the-new-dead.md#tests-that-were-eased). The drills still wait 4 s
  before the fault where it was 1.5 s, so only the stories show how soon a machine is found that falls sick in a shard's first seconds of load.
- S6 is now broken on purpose in the simulator, and the executable that broke it for a drill is gone. So nothing shows any longer that a drill catches a broken server.
  That and the next gap were [closed later](../decisions/drills-that-can-fail.md).
- Drills with faults of disks turn direct writes off, so that their library can see each write. Only the simulator cuts the power under the default log.
- `quorate bench` takes a gateway for one shard, so any shard's reply ends an outage. Through gateways, the longest write is the figure to read.
