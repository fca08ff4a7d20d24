# Settings, users and secrets for the whole cluster

**The cluster's state:** Spread settings, users and secrets to every node.

## Problem

`CONFIG SET` and `ACL SETUSER` changed one node until it restarted, so a change to 540 nodes was a loop and an edit of every file, and a node that was away missed it.
The cluster secret could be changed only by stopping everything.

## Where the values live

These were weighed on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| In the roll, chosen by a renewal | Ordered, but each change would seal the voters and stall failovers |
| In one shard's data | That shard's loss would take every node's users with it, and spares hold no shard |
| In the map, by gossip | It reaches everyone already. But the bus is not encrypted, and passwords' hashes are unsalted |
| A file on each node, the latest version of each name winning, compared over links | Chosen. TLS covers links, and the `Agent` is untouched |

The tool reads the versions from a majority and writes to all, so a later change always outranks a finished one. Comparing with one random node every few
seconds only serves nodes that were away. It costs a link's handshake each time, which was preferred to a digest in each node's entry: that would change
1,500 entries for each setting.

A reset leaves an entry with no value. Deleting it would let a returning node bring the old value back.

Users go by `ACL SHARE` and not by a `QUORATE` verb. The manual's operator has `+quorate -acl`, and would otherwise have gained the right to make users.

## A revoked password at a node that was away

A node knew that it might be behind only after a start, a partition or a stall of 1.5 s. One that missed a change in a shorter absence kept the old users
until its next comparison, up to 5 s later. Meanwhile it forwarded `READONLY` reads in a revoked login's name, and could be promoted.

| Option | Verdict |
| --- | --- |
| Compare more often, or treat shorter stalls as absences | Only narrows the window, and rests on a clock |
| Confirm each login with a majority | A round of the cluster for each of 60,000 connections, at the worst moment of a failover |
| Compare before a promoted replica serves | Adds a link's handshake to every failover |
| Make the in-sync set carry the change | Chosen. It costs one number in each `Ack` |

A follower's `Ack` has the digest of the users that it has saved. The tool waits until each slot has a primary whose whole wait set shows the primary's own
digest, and a primary admits only a follower that shows it. So by induction every copy that can serve a slot has the change, for the same reason that it has
every write. A forwarded read and the offer of a move carry the digest too. The price is that `quorate user` fails while a shard is down. Commands that touch
no key pass no primary, so they only wait for a returning node's first comparison, for a second at most. Refusing them until it succeeds would lock
operators out of a cluster that needs `quorate recover`.

## The secret

Certificates are reloaded when their files change, and doing the same for the secret was the first idea. But the old manual said to change that file
and then stop the cluster, and machines whose files changed at different moments would have lost each other. Two secrets in one file would be safe, but
takes three edits of every machine, and a secret may itself have several lines. So there is one edit, and the tool runs the three steps: accept, sign, retire.
It compares fingerprints first, so one machine that was missed stops the reload and splits nothing.

## Measured

On 90 nodes over loopback with no TLS, on a busy 32-core machine, one run each: `quorate set` took 55 ms, `quorate user` 37 ms, and `quorate reload` 1.04 s, of which
1 s is its two pauses.
