# A gateway goes around a blocked path

**Gateways and clients:** Go around a blocked path through another node.

With the path from one gateway to one primary blocked, the cluster was healthy, so nothing failed over, and that shard stayed down for the gateway's clients.

| Option | Verdict |
| --- | --- |
| Hand the shard over | Not built. One gateway's trouble would move a shard for everyone, and two gateways could disagree |
| A replica forwards commands | Not built. Blocking commands, watches and subscriptions would each need rules |
| **Another node copies the link's bytes** | Chosen. The link logs in at the primary as always, so no rule changes |

A gateway waits 1.5 s before it tries a relay. Otherwise each lost rack would make every gateway dial relays for primaries that are about to be replaced.
The test blocks the path, pauses the relay and opens the path again, and takes under 4 s in all.
