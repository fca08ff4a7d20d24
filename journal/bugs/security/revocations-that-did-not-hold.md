# Revocations that did not hold

Model testers found these on running clusters.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A deleted user listed keys and changed users at a node that was cut off. A removed password worked for 4 s at a spare that had been away for 0.3 s | A node doubted its users only after an absence that it noticed, and then only for a second | A lease, described below |
| A deleted user came back when a node returned with an interrupted change | Both changes had the same version, and the larger text won | The tool writes a version only once the one below is on a majority. If a node is away it climbs two, so it outranks whatever that node hides |
| Open connections of a user who was turned `off` went on writing. A gateway took a removed password for 10 s, and left a deleted user's blocked client waiting | `off` was checked only at login, and the gateway remembered acceptances | A node closes those connections. The gateway has a primary check each login, over a link that it keeps for a second, and ends a blocked command whose login is denied |
| Removing a password now and then closed its connections at one node | News from a peer was taken for proof of absence, though it may just outrun the tool | Connections are closed only if the node let in a login without a lease, or missed a version |
| A node that kept the old cluster secret still got writes and messages | Links are proven only as they open | A link from before the change is closed once its peer is FAIL or unknown |
| `quorate user --delete` of a misspelt name reported success | Nothing looked the name up | It fails unless some node knows the name. Rules for an unknown name say that the user is new |
| A removal of a password could not be repeated, as its own error advised | The password was gone from the stored rules | The stored rules name what their last change removed, so a repeat is told from a wrong password |
| `quorate user` let its caller take away rights that the tool needs | The check knew one of the tool's commands | It knows them all |
| After 2,048 names, new users were refused for good | Deleted names counted | They have a bound of their own |
| After a password's rotation, `up --supervise` restarted no frozen node | It took `WRONGPASS` for silence | It pings without logging in |

## The lease

A node trusts its users for 2 s after it began a comparison that all the in-sync copies of some shard answered, or half of all nodes. A change is complete only when
every in-sync copy and a majority have it, so one of those knows. The first rule also keeps a shard that is left alone usable.
If a node did not answer the tool, the tool waits 2 s before it reports success. Nodes renew the lease only while requests need it.

An earlier draft let a confirmation last for a second and had no wait in the tool, which left the short absence open. A comparison for each
request would have closed that too, at up to eight new links for each `PUBLISH`.

A model tester broke the first form of this fix twice. It took four answers of a random eight for proof, so six nodes of 18 that were cut off together soon renewed each other's lease.
And the record of removed passwords made old and new nodes store different texts for one change, which failed removals during an upgrade; it now waits for protocol level 2.

## Subscribers

A subscriber that was there before a short, unnoticed cut went on hearing messages until its node's next comparison, up to 5 s later. A classic message now needs the lease too.
Without it, the subscriber's output waits, and is discarded if the comparison closes that subscriber. Shard messages and notifications pass a primary's round, so they need none.
To close a subscriber whenever the lease had lapsed would have been simpler, but would have closed many at each failover.
A model tester found that the first version held messages for ever when each comparison took 2 to 3 s, since the lease had ended by then. A comparison now releases whatever had come within its lease, and that goes for waiting requests too.
That model tester also got held messages out with `RESET` or `UNSUBSCRIBE`, which left the revocation nothing to close. Such commands now wait behind them.
The first message after a pause now waits for a comparison, and a node that has none for 3 s closes those subscribers. The test is `test_a_deleted_user_hears_no_message_after_a_short_cut`.

## Costs

- While logins, messages or administrators' commands arrive with a password, a node opens up to eight short links every 1.5 s. The first such request after a pause waits for them. In a cluster of over nine nodes that has just lost a rack, it waits until a shard has dropped its dead copy.
- A node that is cut off refuses `CONFIG SET`, `ACL` and `@pubsub` commands to users with a password.
- `quorate user` takes 2 s longer while a node is away.
- Each `AUTH` at a gateway takes a round trip to a node, and waits while none can be reached.

## What is left

- A cut-off node still lets an old password in to run `status`, `recover` and the like. That was [closed later](old-login-at-a-cut-off-node.md).
- A link that a thief of the old secret opened in a live node's name was [closed later](false-link-outlasts-the-secret.md).
- A change cannot be confirmed while a shard is out of reach, because that shard may be serving by itself.
  An expected failure demanded success there, which would be a false report. A lease that needs a majority would make it true, but would stop a shard that is left alone, against promise 4.
  `test_a_revocation_that_a_dead_shard_cannot_confirm_holds_at_the_others` replaced that script.
- A replica that cannot save users is not admitted. To admit it by the users in its memory was weighed, by reading only. It would restart with the old users and could lead, and the lease trusts that a shard's possible leaders know every change.
  A fix must keep the users in the shard's log too, which was not built.

## Tests

`tests/cluster/test_revocation.py`, the lock-out test in `test_guards.py`, and the supervisor's in `test_local_cluster.py`.
Two tests in `test_live_changes.py` changed. One relied on the stale node accepting the old password, since a refused client went on as the open `default` user; its cluster now has a password.
The other expected news from a peer to close a connection that had logged in rightly, which is the fourth bug above; it now runs once with the key taken away too, and once with the same rights and a missed version. A new login at such a replica is tested in `test_revocation.py`.
